# A key could get two holders, and `keys generate` overwrote a public key

**Found by.** A model testing keys and privacy.

**How it showed.** `keys adopt` made a maker's key the operator's. `keys generate` wrote over `root.key.pub` while the private key was offline.

**Cause.** Only adding a maker's key looked for other holders, and nothing looked for the root. Only the private file was created exclusively.

**Fix.** `keys adopt`, `keys replace-all`, `restore`, `init` and `makers add` refuse a key that a maker, the operator or the root holds. `keys generate` refuses if either file exists.

**Test.** The first two tests of `tests/operator/test_own_keys.py`.

**Cost.** None.

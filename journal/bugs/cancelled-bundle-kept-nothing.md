# A download that was cancelled in its first layer kept nothing

**Found by.** A model testing the phones.

**How it showed.** An app that got two seconds at a time carried 7.8 MB of a 4 MB model, and its cache stayed empty.

**Cause.** A bundle's part reached the cache only through `fetch`, which gets it when it is whole or the link fails.

**Fix.** A cancelled bundle writes the part in hand to the cache. The next call then asks for files by name, from where each ends.

**Test.** The last of `tests/client/test_transfers.py`.

**Cost.** None.

# An upgraded release was not in 8 bits

**Found by.** A model testing the operator's tools.

**How it showed.** After an upgrade from 0.4.0, a release "in 8 bits" shipped 82% of float32's bytes, against 27% on a new cluster. Private rounds train only the top layers, so there it lasted.

**Cause.** Nothing made the 8-bit files of layers that were carried over.

**Fix.** The publisher makes any that its version would lack, also after a revert. That release now has 27%. Versions that 0.5.0 published stay as they are.

**Test.** `test_layers_from_before_there_were_8_bit_files_get_them_though_nobody_trains_them` in `tests/operator/test_lean_release.py`.

**Cost.** One close reads and packs those layers, one at a time. It was not timed. Their entries in that manifest gain a file, though they did not change.

**Tries and wrong guesses.** Making the files at `release` cannot work, since a manifest never changes. Refusing a partly packed version would have stopped makers from approving one that already ships.

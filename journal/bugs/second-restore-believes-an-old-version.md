# A second restore took a last version that its folder contradicted

**Found by** a model trying to break the new rescue.

**How it showed.** The folder noted an earlier restore, and `resume --last-version 1` was still taken. ε went from 2.69 to 1.64.

**Cause.** The notes were read only for the new number.

**Fix.** A note above the newest backup makes `resume` ask for `--spent`.

**Test.** `test_a_restore_knows_of_an_earlier_one_on_a_clock_that_was_ahead` in `tests/simulation/test_backups.py`.

**Cost.** A rehearsal of a restore from the same folder has that effect too.

# A clock that had been ahead lowered version numbers

**Found by** a model reading the code, and shown on real processes by another.

**How it showed.** After one restore on a clock an hour fast and a second on a right one, `latest` fell by 3.6 million, although `resume` was given the true last version.

**Cause.** The new number came from the clock and the one backup. `resume` skipped above the operator's number only after a rescue.

**Fix.** A restore notes its number beside the backups, and goes above every note and backup there. A clock behind those is refused. `resume` skips above any last version that it is given.

**Test.** `test_a_restore_knows_of_an_earlier_one_on_a_clock_that_was_ahead` in `tests/simulation/test_backups.py`, `test_a_rescue_skips_the_numbers_of_lost_versions_whatever_the_clock` in `tests/operator/test_rescue.py`, and the wrong clocks in `tests/simulation/test_recovery.py`.

**Cost.** None. With no note, no disk and no word from the operator, only the clock is left.

**Tries and wrong guesses.** Adding a large fixed gap to the highest known number would need no clock. But a rescue and a later restore that know the same number would then choose the same new one.

# A second loss before `resume` could switch privacy off

**Found by** the longer seeded series in `tests/simulation/test_long_recovery.py`.

**How it showed.** A budget was set in rounds that a restore lost, and a rescue followed before `resume`. `resume` then asked only whether a budget had been set after the restore's own version. The true answer was no, which leads to `--without-privacy` and an account of 0.

**Cause.** The second loss took the ledger's last version as the one up to which the settings were known. A restore from a backup of a rescued, unresumed cluster did the same.

**Fix.** Both hand on the earlier loss's version.

**Test.** `test_a_second_loss_still_asks_about_settings_that_the_first_one_forgot` in `tests/simulation/test_backups.py`.

**Cost.** None.

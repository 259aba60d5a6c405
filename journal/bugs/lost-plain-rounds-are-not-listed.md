# Lost rounds without privacy were left out of the account

**Found by** a model reading the code, and shown on real processes by another.

**How it showed.** Rounds 4 and 5 ran with `privacy=off` and were lost by a restore. The manifests then said that every round since 1 was private.

**Cause.** The list was copied from the restored manifest alone, and `resume` added nothing to it.

**Fix.** A restore joins the list of the backup with the highest account. `resume` lists the lost rounds that had no budget by the known settings, and all of them when it is given `--spent`, since the settings may then have changed.

**Test.** `test_lost_rounds_that_may_have_had_no_budget_are_listed` and `test_a_restore_keeps_the_unprotected_rounds_that_a_newer_backup_knows` in `tests/privacy/test_losses.py`.

**Cost.** After `--spent`, lost rounds that were in fact private are listed too. Without `--last-version` the run reaches up to the new number.

# One backup with a date ahead gave budget back

**Found by** a model trying faults that like systems have met.

**How it showed.** The restored weights had spent ε 5.07, and after `resume` the account said 1.52.

**Cause.** The account came from the backup with the latest date, even when it was below the restored manifest's own.

**Fix.** It is the highest of every backup in the folder. If that is not the newest backup's, or a newer index is damaged, `resume` needs `--spent`.

**Test.** `test_the_newest_backup_and_the_highest_account_do_not_depend_on_dates` and `test_a_damaged_newer_backup_is_not_passed_over_in_silence` in `tests/simulation/test_backups.py`.

**Cost.** `restore` and `backup` read every index in the folder.

# `restore` took an older backup for the newest

**Found by** a model trying faults that like systems have met.

**How it showed.** After one backup with a date ahead, `restore` gave version 1 in place of 5, and `--check` never read the last backup.

**Cause.** Backups were ordered by the dates in their names.

**Fix.** They are ordered by their latest version, and then by a number that each takes above those already in the folder.

**Test.** `test_the_newest_backup_and_the_highest_account_do_not_depend_on_dates` in `tests/simulation/test_backups.py`.

**Cost.** `restore` and `backup` read every index in the folder.

# `restore --check` passed a folder that `restore` refused, and the report had one model's releases

**Found by** models testing the operator's commands.

**How it showed.** `--check` said that the backup was whole, and exited with 0. `restore` said that nothing had been shipped, though the second model had a release.

**Cause.** The check returned before the test for what the backup lacked. The report read only the first model's index.

**Fix.** Both commands share that test, and the report lists every model.

**Test.** `test_a_backup_has_all_that_storage_has_not_lost` in `tests/operator/test_absent_models.py`.

**Cost.** Not measured.

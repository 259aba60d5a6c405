# Retention deleted the manifest that `resume` needed

**Found by** a model testing the operator's tools.

**How it showed.** With a retention of one version and no receipts, a `revert` after a restore made every `resume` fail for good.

**Cause.** The loss names a manifest that no pin protected.

**Fix.** Nothing is pruned while a loss is unsettled.

**Test.** `test_nothing_is_pruned_before_resume` in `tests/simulation/test_backups.py`.

**Cost.** Receipts can outstay their days while the cluster waits.

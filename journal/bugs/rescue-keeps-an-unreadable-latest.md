# A rescue trained on from a version that was not whole

**Found by** a model testing backup, restore and rescue.

**How it showed.** Two of three disks were lost while version 3 was still in pieces. The rescue and `resume` succeeded, and `latest` named weights that no phone could download.

**Cause.** The ledger's own last version was taken to be whole.

**Fix.** It is checked like any other, and the newest whole version is read through before it is published again. If its optimiser's state is gone, the optimiser starts afresh, as after `revert`. With no whole version the rescue changes nothing and says to restore.

**Test.** `test_training_goes_on_from_the_newest_that_is_whole_whatever_the_ledger_lists` and `test_with_no_whole_version_nothing_is_given_up` in `tests/operator/test_forgotten.py`.

**Cost.** One read of one version, as before.

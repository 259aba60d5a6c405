# One lost file stopped every backup

**Found by.** A model testing several models.

**How it showed.** Storage had lost one file of the first model, and `backup` saved no model. That takes more than a minority of disks, which is when a backup is needed most.

**Cause.** A model's backup was all or nothing, and the first model's index names the others'.

**Fix.** A backup keeps all that is whole, by the rule of a rescue, lists the lost files, and still fails so that somebody looks. A restore must name such a backup, and goes on from the newest whole weights.
With none, the model comes back as broken as it was, beside the others. A file counts as lost if the ledger still names it after it was missed. The old test, that no version had changed, blamed retention whenever rounds were running.

Leaving the first model out would have been less code, but no cluster runs without it. So one that has no manifest left at all still stops a backup.

**Test.** `tests/operator/test_absent_models.py::test_a_backup_has_all_that_storage_has_not_lost`.

**Cost.** It was not recorded.

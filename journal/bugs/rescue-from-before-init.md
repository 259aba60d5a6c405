# After a rescue from before `init`, `status` advised starting again

**Found by** a model testing the operator's tools.

**How it showed.** The surviving ledger node had been down since before `init`. A second `init` published another version 1, and the nodes deleted the first.

**Cause.** A rescue with no round in the ledger did nothing, and never looked at the disks.

**Fix.** It stays unfinished if the disks hold a published version, and says how to save it. `init` and `restore` refuse an unfinished rescue.

**Test.** `test_a_ledger_from_before_init_does_not_begin_again_over_published_versions` in `tests/operator/test_rescue.py`.

**Cost.** Such a ledger has no keys, so the cluster must be restored or loaded anew.

# A backup that needed over two rounds saved nothing

**Found by** a model testing the operator's tools.

**How it showed.** Slowed to 0.8 s a file, it copied some 360 files where a version has 32, wrote no index, and blamed a retention that was not set.

**Cause.** The cluster keeps the optimiser's state for two rounds. The backup copied it in no special order, and began again each time that it was gone.

**Fix.** The state is copied first. If ten tries miss nothing else, the backup is written without it, with a warning. A model that retention overtakes is no longer taken for one that has lost its manifests.

**Test.** `test_a_backup_that_rounds_keep_overtaking_saves_all_but_the_optimisers_state` in `tests/operator/test_backup.py`.

**Cost.** Not measured.

# Pruning took a pinned version's last copy

**Found by** a model testing the operator's tools.

**How it showed.** A rescue lost a released and pinned version, and two runs of `backup --keep 2` then removed its only backup.

**Cause.** A backup counted as whole if storage had lost none of its files, and a rescue unlists what it lacks.

**Fix.** The last copy of a released or pinned version stays, until a backup [that knew of it](../whose-word-counts.md) has let it go.

**Test.** `test_the_last_copy_of_a_pinned_version_outlasts_a_rescue_that_lost_it` in `tests/operator/test_whose_word.py`, and `tests/simulation/test_backup_histories.py`.

**Cost.** Such a backup stays whole until the operator gives it up. Pruning reads each index once more.

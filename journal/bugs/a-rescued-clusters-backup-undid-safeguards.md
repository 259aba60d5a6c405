# A rescued cluster's backup undid safeguards

**Found by** a model testing the operator's tools.

**How it showed.** After a rescue from an old disk and one timed backup, a masked backup with ε = 4 came back unmasked with ε = 8. A model that the old disk never knew got its budget back, and `--keep` removed the last record of a hold.

**Cause.** The highest number was taken for the last word, and a rescue's number comes from the clock.

**Fix.** [One rule](../whose-word-counts.md) for restoring and pruning, by history.

**Test.** `tests/operator/test_whose_word.py`, and `tests/simulation/test_backup_histories.py`.

**Cost.** A backup stays beyond `--keep` until a later one is as strict.

# A restore refunded a model that only an unfinished backup had saved

**Found by** a model testing backup, restore and rescue.

**How it showed.** The folder had the model's manifests at epsilon 4.08, and the restored account was 0.

**Cause.** The first model's index is written last, and only it was asked which models existed.

**Fix.** A restore also reads the models' folders that no index names. Each counts with its whole budget, and keeps its holds.

**Test.** `test_a_model_that_only_an_unfinished_backup_saved_counts_as_spent` in `tests/operator/test_coming_back.py`.

**Cost.** Not measured.

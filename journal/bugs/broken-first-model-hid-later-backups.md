# After a rescue left the first model broken, `restore` took a stale backup

**Found by** a model that was asked to break the fixes of recovery.

**How it showed.** The second model trained three more rounds and was backed up. `restore FOLDER` took the backup from before the rescue.

**Cause.** It came with [letting such a rescue end](broken-first-model-stopped-the-others.md). Backups were ordered by the first model's version, and a broken one keeps its old number.

**Fix.** They are ordered by that or the floor of the release numbers, which jumps in every restore and rescue.

**Test.** `test_backups_after_a_rescue_are_the_newest_though_the_first_model_went_back` in `tests/operator/test_coming_back.py`.

**Cost.** None.

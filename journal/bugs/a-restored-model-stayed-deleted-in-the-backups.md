# A restored model stayed deleted in the backups

**Found by** a model trying to break the fixes to backups. Release 0.7.0 has it too.

**How it showed.** A model was deleted by mistake, restored, trained and released. The cluster then lacked it again, after a restore from before it. The next `backup --keep` removed every backup of that model.

**Cause.** A restored cluster does not know which models were deleted, so each backup carries that list on from all earlier ones. One old word "deleted" thus outlived the later backups that had the model alive.

**Fix.** The backups are read in order, and one that has a model takes its deletion back.

**Test.** `test_a_model_that_came_back_after_its_deletion_is_not_deleted_when_a_later_backup_lacks_it`, in `tests/operator/test_backup_words.py`.

**Cost.** If a rescue brings a deleted model back and a later loss drops it again, its last backup stays until it is deleted once more.

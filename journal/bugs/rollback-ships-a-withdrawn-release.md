# After a restore, `rollback` shipped a version that had been rolled back

**Found by** a model testing the operator's tools.

**How it showed.** Version 2 was released, backed up and rolled back. After the restore the operator released 1, and `rollback` then shipped 2.

**Cause.** A restore ships nothing, since the backup cannot know what was withdrawn, but it left those releases for `rollback`.

**Fix.** `rollback` refuses a release from before a restore or a rescue, and says to name a version. Releasing one ends the doubt about it.

**Test.** `test_a_rollback_goes_to_no_release_from_before_a_restore` in `tests/simulation/test_recovery.py`.

**Cost.** One more field in the release's record.

**Tries and wrong guesses.** Forgetting the earlier releases is simpler, but a retention would then delete their weights.

**A leftover.** `release` still said that a rollback would return to such a version. A model saw that while following the manual's restore. The line is now left out, and the same test checks it.

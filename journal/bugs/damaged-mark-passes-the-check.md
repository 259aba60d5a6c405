# One flipped bit in a backup folder dropped receipts unnoticed

**Found by** a model following up other testers' leads.

**How it showed.** `receipts-from` went from 0 to 8. `restore --check` called the backup whole, and 12 of 12 receipts were gone after a restore.

**Cause.** The mark had no hash, and was believed even where the files were there.

**Fix.** Expiry is an empty file for each round, which only excuses files that are in fact gone. An old mark is read in the same way, and never written. See [the folder's design](../backup-folder.md).

**Test.** `test_a_false_excuse_hides_no_receipts_and_a_missing_one_is_noticed` in `tests/simulation/test_backups.py`.

**Cost.** One empty file for each expired round.

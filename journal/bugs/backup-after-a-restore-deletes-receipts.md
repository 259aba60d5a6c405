# A backup of a restored cluster deleted newer backups' receipts

**Found by** a model testing backup, restore and rescue.

**How it showed.** After a restore of an old backup, the next plain `backup` deleted receipts that were a minute old, and 6 of 6 look-ups later got `no_longer_known`.

**Cause.** The folder had one mark, below which all receipts went. After the restore that was a clock's number, above every round of the other line of history.

**Fix.** Receipts go only for versions that the cluster descends from. See [the folder's design](../backup-folder.md).

**Test.** `test_receipts_go_only_on_the_word_of_their_own_line_of_history` in `tests/simulation/test_backups.py`.

**Cost.** An abandoned line's receipts stay in the folder until the operator deletes it.

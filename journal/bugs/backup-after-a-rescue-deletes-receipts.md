# A backup after a rescue deleted the only copy of some receipts

**Found by** a model trying to break the new rescue, as a lead.

**How it showed.** The surviving disk lacked the oldest receipts that the cluster still kept. The next `backup` deleted those from its folder too, days before their retention ended.

**Cause.** A backup deletes the receipts of every version before the first for which the cluster has any. A rescue clears that flag for receipts that it cannot find, so lost looked like expired.

**Fix.** For a version from before a rescue or a restore, the date that an earlier backup noted must also be past the retention.

**Test.** `test_a_backup_keeps_the_receipts_that_lost_disks_took_until_they_expire` in `tests/simulation/test_recovery.py`.

**Cost.** If the retention is lowered and raised again between two backups, such a version's receipts stay in the folder until the present retention ends.

**Tries and wrong guesses.** The first test passed on the old code, since version 0 still had its flag and so nothing was before it. Judging every version by its date would be less code, but an operator who lowers the retention for a moment, to be rid of receipts, expects the next backup to follow.

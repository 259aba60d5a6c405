# A folder of backups only grew

**Found by** a model that tried other projects' bug reports on this one.

**How it showed.** With a retention of two versions, the sixth backup filled a disk of 64 MB, and so did every later one.

**Cause.** `backup` deleted only drafts and expired receipts. Old indexes and their weights stayed, and so did those of deleted models.

**Fix.** [Backups are pruned](../pruning-backups.md), by a number or an age, and on a full disk.

**Test.** `tests/operator/test_backup_pruning.py`.

**Cost.** On a full disk, the oldest backups go unless `--keep` or `--keep-days` covers them.

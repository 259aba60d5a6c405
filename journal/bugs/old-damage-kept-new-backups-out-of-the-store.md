# Old damage kept new backups out of the store

**Found by** a model testing the operator's tools. The wrong message was found by a model that tried public reports of other backup tools.

**How it showed.** With one flipped bit in an old index, `backup --to` sent nothing and did not say so. A store that refused deletions was said to lack the backup.

**Cause.** The command sent only after success or one kind of error, and one message covered sending and removing. One damaged old file ended the sending too, and a lost file skipped the pruning.

**Fix.** It sends and prunes whenever an index was written. A damaged file keeps out only the backups that need it. Trouble after the newest backup is whole has its own message.

**Test.** The tests of old damage and of refused removals in `tests/operator/test_backup_offsite.py`.

**Cost.** Nothing is removed from the store while a kept backup is not whole there.

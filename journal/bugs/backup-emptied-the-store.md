# A backup emptied the object store

**Found by** two models, one testing against outside software and one trying public reports.

**How it showed.** After a fetch that was cut short, the next `backup --keep 8 --to` deleted all earlier backups from the store, and exited with 0. A folder from a snapshot did the same to the newer ones.

**Cause.** `send` removed whatever the folder lacked, and the folder's `id` was its only guard.

**Fix.** Only [what a prune has noted](../backups-in-an-object-store.md#what-may-be-removed-there) goes, and each removal is printed. A cut fetch also leaves a mark, and `restore` refuses that folder, which may lack the newest safeguards.

**Test.** `test_backups_that_the_folder_lacks_stay_until_a_prune_has_seen_them` in `tests/operator/test_backup_offsite.py`, and `tests/simulation/test_backup_histories.py`.

**Cost.** Until someone fetches with the private key, such a store grows and `backup` fails. Giving up a backup takes a deletion in the store too.

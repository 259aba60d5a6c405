# Two clusters' first backups could share a folder

**Found by** a model testing backup, restore and rescue.

**How it showed.** Both exited with 0, and one then restored with 0 of its 20 receipts.

**Cause.** The folder's owner was checked once, with no lock, and the mark named no cluster.

**Fix.** A backup holds a lock on the folder from before that check. `restore` refuses to choose in a folder that already has two clusters.

**Test.** `test_a_folder_has_one_writer_and_keeps_no_drafts` in `tests/simulation/test_backups.py`.

**Cost.** The second of two backups at once fails, and says why.

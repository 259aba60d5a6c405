# Two backups at once left the older ones unrestorable

**Found by** a model testing backup, restore and rescue.

**How it showed.** One stalled in its last write while the other expired receipts. `restore` then refused every backup but the newest.

**Cause.** The slower one lowered the mark after the other had deleted the files.

**Fix.** The folder has one writer, and there is no mark to lower.

**Test.** `test_a_folder_has_one_writer_and_keeps_no_drafts` in `tests/simulation/test_backups.py`.

**Cost.** The second of two backups at once fails, and says why.

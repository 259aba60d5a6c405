# A backup that was run again after a write error was not on the disk

**Found by** a model testing against real disks and the operating system.

**How it showed.** The first run failed with a full volume. The second succeeded and passed `--check`, and was damaged after a restart.

**Cause.** Files got their names before they were synced. Linux reports a failed sync once and keeps the pages, so the second run hashed the cache.

**Fix.** Each file is synced before it is renamed, and checks drop a file's cached pages before they read it.

**Test.** `test_a_file_whose_sync_failed_is_written_again` in `tests/simulation/test_backups.py`.

**Cost.** Two syncs for each new file, eight files at a time, in place of one at the end. That was not timed.

# Copied files started without the node that had the last write

- **Found by** [the model of that setting](../start-without-silent.md).
- **How it showed.** Under `start_without_silent_s`, a node's folder is copied during a full stop. It and a second node commit a write. The copy is put back, and starts beside the third.
- **Cause.** Those two then hold what the first stop left, so no note shows that one is old.
- **Fix.** A node notes the number and generation of the inode of a file that it never rewrites. A node whose files are a copy passes nobody over until it has served again.
- **Test.** `test_copied_files_wait_though_no_note_shows_that_they_are_old` in `tests/storage/test_silent_nodes.py`.
- **Cost.** A sound folder that was moved to another disk waits for every node once.
- **Tries, and what remains.** A snapshot of the whole file system keeps the inode, as does a restore in place. For a snapshot no fix is possible: every byte is what a power cut would have left, and the setting exists to start those. It is an expected failure in `tests/known_issues/test_storage.py`. The first fix went by the inode's time of change, and a model testing it stopped the rounds with `chown -R`.

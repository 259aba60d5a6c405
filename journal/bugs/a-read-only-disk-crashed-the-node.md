# A read-only disk ended the node with a traceback

**Found by.** A model testing with real disks.

**How it showed.** The node exited with `FileExistsError` for `blobs/incoming`.

**Cause.** It removed that folder, ignoring errors, and made it again. One file there that could not be deleted did the same.

**Fix.** It empties the folder as far as it can. The node runs, serves its blobs and says `cannot write`. Any other error in opening `data_dir` is one line that names it.

**Test.** In `tests/storage/test_disk.py`: `test_a_read_only_disk_still_opens_and_serves`.

**Cost.** None.

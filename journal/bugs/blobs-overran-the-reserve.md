# Blobs that arrived together ate etcd's reserve

**Found by.** A model testing with real disks.

**How it showed.** Three aggregators stored a large version on three nearly full disks, and left 115 MiB of the 256. After a power cut no etcd could start, so no retention could be set.

**Cause.** Each write looked at the free space, and none counted the others under way.

**Fix.** A write books its size under a lock until its bytes are on the disk.

**Test.** In `tests/storage/test_disk.py`: `test_writes_that_begin_together_leave_the_reserve`.

**Cost.** A write under way counts in full beside what it has written, so a nearly full disk refuses a little early.

# Some file systems could refuse every write

**Found by.** A model reading the node's disk code.

**How it showed.** It has not been seen. A file system may open a file for direct I/O, and then refuse blocks of 4,096 bytes.

**Cause.** The node fell back to the page cache only if `open` failed.

**Fix.** A read or write that gets `EINVAL` clears `O_DIRECT` on that file, and is made again.

**Test.** In `tests/storage/test_disk.py`: `test_a_filesystem_that_refuses_our_direct_blocks_is_used_through_its_cache`, with the refusal simulated.

**Cost.** None where direct I/O works.

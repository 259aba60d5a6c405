# An update over a tenth of `memory_mb` passed that bound

**Found by.** The model that [bounded the memory of slow uploads](slow-uploads-passed-memory-mb.md), as what its fix left.

**How it showed.** With `memory_mb=20`, reading back a body of 8 MiB beside prompt uploads took 20 MiB, where bodies have 14.

**Cause.** Bodies in files were read back into a reserve of their own, which lent a larger body all that it needed.

**Fix.** There is one pool. While a body is being written to a file, prompt uploads leave room for it, so it need not wait for a slow phone when it is whole.

**Test.** `tests/aggregator/test_scratch.py`: `test_an_update_over_a_tenth_of_memory_mb_is_read_back_within_it`.

**Cost.** While such an update is arriving, more of the others go to files. Whole bodies now come before new ones for memory.

**Tries and wrong guesses.** The room was first given up at the body's last byte. Waiting uploads took it in the instant before the reading asked for it.

**What is left.** An update larger than the whole pool, which is seven tenths of `memory_mb` or about 1 GB by default, still gets a buffer outside it, one at a time. All of a body is checked before any is folded, since a sum cannot give a part back. Checking it from a mapped file would put a stalled or failing scratch disk under the lock of the sums, and so under every receipt. Folding it a layer at a time would do the same, since no commit may come between two layers. Refusing it would stop a cluster that works.
So while it is folded the body is in memory, on the disk or refused, and each breaks a promise. The first does the least harm.

# Slow uploads took memory outside `memory_mb`

**Found by.** A model stressing the servers.

**How it showed.** 200 slow uploads grew a process with `memory_mb=64` by 282 MiB.

**Cause.** Chunks on their way to files had a fixed 320 MiB of their own, and four bodies could be read back outside the pool.

**Fix.** Each of the two gets a tenth of `memory_mb`. A body larger than that tenth is read back alone.

**Test.** `tests/aggregator/test_scratch.py`: `test_the_chunks_of_slow_uploads_stay_within_memory_mb`.

**Cost.** Prompt uploads have 60% of `memory_mb`, where they had 80%, so more go to files under load. Where an update is over a tenth of `memory_mb`, one body can still pass the bound by the difference.

**Tries and wrong guesses.** The first version hung in the test of a stalled disk. A read that overran keeps its memory, and the others waited for it without end. They now give up when the disk stalls.

# A large whole body waited for slow phones, and every upload waited behind it

**Found by.** A model trying to break [the fix that made it](large-update-passed-memory-mb.md).

**How it showed.** With `memory_mb=64`, six phones took 80 s each over 3 MiB. An update of 32 MiB then got its receipt 79 s after its last byte, and so did every later one.

**Cause.** Room was kept for a large body only from the start of its file. Buffers that were lent before stayed lent, for up to 215 s.

**Fix.** An upload whose buffer lies in room that has since been kept moves to a file. It looks every 4 s.

**Test.** `tests/aggregator/test_scratch.py`: `test_slow_uploads_give_their_buffers_up_to_a_large_one_that_is_whole`.

**Cost.** A slow upload in memory wakes the loop every 4 s, where it was 10. That was not timed.

**Tries and wrong guesses.** The first fix took it that a large body arrives no faster than those that hold buffers.

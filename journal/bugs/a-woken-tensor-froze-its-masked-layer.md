# A tensor that began to move froze its masked layer

**Found by.** A model testing the sums of masked rounds.

**How it showed.** At 12 bits, after four quiet rounds, the layer stood still for the next twelve, and 720 of 720 updates were dropped.

**Cause.** A quiet tensor got a gain of up to 1,000, so its first real delta wrapped the sum. Gains were learnt only from applied sums, so they never came down.

**Fix.** [Every phone sends one length](../masks-one-length.md), which follows from the bits and the largest bucket. Gains are gone.

**Test.** `tests/masks/test_honest_sums.py::test_no_honest_bucket_is_dropped_or_wraps`.

**Cost.** That of [the new terms](../masks-one-length.md#what-it-costs).

# One phone had other makers' next round dropped

**Found by.** A model testing the sums of masked rounds.

**How it showed.** One phone overstated a bias in round 1. Round 2 had only honest phones, and dropped all 240 layers of the other two makers.

**Cause.** All makers shared one file of gains, which took the first total whole.

**Fix.** [Every phone sends one length](../masks-one-length.md), which follows from the bits and the largest bucket. Gains are gone, so no round sizes another's codes.

**Test.** `tests/masks/test_honest_sums.py::test_no_honest_bucket_is_dropped_or_wraps`.

**Cost.** That of [the new terms](../masks-one-length.md#what-it-costs).

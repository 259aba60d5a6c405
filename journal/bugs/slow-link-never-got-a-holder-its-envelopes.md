# Envelopes that needed 18 s of a holder's link never arrived

**Found by** a model testing masked rounds under faults.

**How it showed.** After 120 s each link had carried 4.1 MB, where 616 kB were needed, and the round still waited.

**Cause.** A batch was cut after 5 or 10 s and lost whole, and every layer sent its own copy at once.

**Fix.** A link sends one batch at a time, which outlasts the try that began it, and leaves out what another has just brought. One that takes over 25 s makes the next a quarter as large.

**Test.** `test_envelopes_get_through_a_link_that_needs_a_minute_for_them` in `tests/simulation/test_holder_faults.py`.

**Cost.** Batches to one holder no longer overlap. Not measured.

# A holder's wrong clock stalled a round after it was put right

**Found by** a model testing masked rounds under faults.

**How it showed.** One of three holders was a year behind as the round opened. Every app refused the terms, and `status` spoke only of the quorum.

**Cause.** Only phones looked at the offers' dates.

**Fix.** The leader applies their rule, with half a day to spare. It draws up no such terms, says whose dates are off, and ends an empty round that has grown too old.

**Test.** `test_no_terms_are_drawn_up_that_apps_would_refuse_for_a_holders_clock` in `tests/simulation/test_holder_faults.py`.

**Cost.** Not measured.

**Tries and wrong guesses.** Going by the aggregator's own clock would let that one clock stop rounds. The day is the median of its and the holders'.

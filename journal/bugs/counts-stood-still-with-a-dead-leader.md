# Counts stood still with a dead leader

**Found by.** The project's own tests of `status`.

**How it showed.** After an outage of the ledger, an aggregator that keeps no books gave the counts from before it, until the dead leader was fenced.

**Cause.** One digest made it "informed" for the whole round, however old that became.

**Fix.** A digest counts only for as long as a living leader takes to write the next. Past that, the aggregator that an operator asks keeps books itself for 5 s.
Waiting for the fence would have been less code, but would refuse the operator just when a fault needs a look.

**Test.** `test_counts_are_not_old_after_the_leader_died_in_an_outage_of_the_ledger` and the test after it, in `tests/simulation/test_status.py`.

**Cost.** It was not recorded.

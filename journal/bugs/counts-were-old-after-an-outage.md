# Counts in status were old after the leader died in an outage

**Found by.** A model checking a record of requests under load, in one run of 40.

**How it showed.** The leader was killed while the ledger was out. Afterwards an aggregator that kept no books showed 29 counted, 8.8 s after the 33rd receipt. Nothing was miscounted.

**Cause.** Such an aggregator has its counts from the leader's digest. An outage does not count toward a member's silence, so the dead leader is fenced, and the next writes a digest, only `fence_after_s` after it.

**Fix.** An aggregator that hears from no leader reads the commits itself before it gives counts (`aggregator/http/counts.py`). Refusing `status` while the digest stands still was rejected on paper: it would also refuse whenever nobody can lead, which is when an operator needs it most.

**Test.** `test_counts_are_not_old_after_the_leader_died_in_an_outage_of_the_ledger` in `tests/simulation/test_status.py`.

**Cost.** It was not recorded.

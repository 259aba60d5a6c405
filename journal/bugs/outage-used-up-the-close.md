# An outage of the ledger used up a close's wait for commits

**Found by.** A model testing the aggregators' core.

**How it showed.** The ledger was out of reach for 9 s as a round began to close. The leader found it again first and sealed at once, so a body that was whole on another aggregator was told `stale`.

**Cause.** The leader's patience ran on through time in which nobody could beat or commit.

**Fix.** Time between two looks counts for at most four polls, and the first such gap starts the wait afresh. Fencing already worked so.

**Test.** `tests/simulation/test_arrived.py`: `test_an_outage_of_the_ledger_does_not_use_up_the_wait_for_a_commit`.

**Cost.** After an outage a close can wait `flush_s` longer. The leader's wait for other reducers still counts outages, which can only repeat work.

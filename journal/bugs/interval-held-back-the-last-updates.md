# A long commit interval held back a round's last updates

**Found by.** A model following earlier leads.

**How it showed.** With `commit_interval_s=120` and a goal of 4 split between two aggregators, nothing was counted 30 s past the deadline.

**Cause.** An aggregator allowed for others' waiting updates only once half the goal was committed, and never for a quorum that the round was waiting on.

**Fix.** It allows for them from the start. Once the round is due, it commits when the waiting updates could give a layer its quorum.

**Test.** `tests/simulation/test_flush.py`: `test_no_interval_holds_back_a_rounds_last_updates`.

**Cost.** Small rounds on many aggregators commit somewhat more often.

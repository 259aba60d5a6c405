# An idle aggregator took 20 s to see that storage was lost

**Found by.** A model holding the manual against the promises.

**How it showed.** The manual had come to allow an aggregator 20 s of false readiness, where 12 s was promised for a quiet storage node and nothing for an aggregator.

**Cause.** It looked at the nodes every 10 s, and needed three failed looks of 2 s each, a second apart.

**Fix.** It looks every 3 s, and again after half a second.

**Test.** `test_an_idle_aggregator_sees_within_12_s_that_most_nodes_are_silent` in `tests/simulation/test_status.py`.

**Cost.** Each aggregator asks each node for its health every 3 s, where it did every 10 s.

# A restart at a returning node's promotion made all three stop each other

**Found by.** A model testing the storage nodes of 0.7.0, on real processes.

**How it showed.** C returned from a suspension and asked for its vote, and the follower A was killed just then and started again. All three ran, and the rounds stopped for 51, 73 and 111 s. In one wait C's etcd was started 79 times.

**Cause.** The promotion was in two logs, and not committed. One rule had the voters stop C before they started, since it might have a vote that nobody counted. Another told C to start, since its log was the best. C was always back before the others looked again.

**Fix.** Both rules now ask one question, `_may_vote_unplaced`. Such a learner starts only when no voter has yet to take its place. It starts later than before and never sooner, so no wait was removed.

**Test.** `tests/starts/test_histories.py`: `restart_at_a_promotion`, in [the simulation](../simulating-starts.md).

**Cost.** None measured.

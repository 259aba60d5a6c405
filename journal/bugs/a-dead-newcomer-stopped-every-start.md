# A newcomer that died before it had a vote was waited for at every start

**Found by.** A model testing the storage nodes of 0.7.0, on real processes.

**How it showed.** `nodes add` listed a fourth node, which died before it had a vote. A minute later the three voters lost power, and then waited for it until an operator came.

**Cause.** A start passes over a node only if the log has a removal, and a commit has been noted since. A cluster that had never removed a member had no removal to show.

**Fix.** When such a node has been silent for as long as would cost a vote, the leader adds a learner and removes it, or removes the newcomer's own learner. The log is then just what the newcomer would have left by dying twice, and the usual note follows.

**Not chosen.** Accepting a note of no removals needs a new field to tell it from no note, which nodes of 0.7.0 would not read. It also changes the rule for starting, where this changes none.

**Test.** `tests/starts/test_histories.py`: `dead_newcomer`, in [the simulation](../simulating-starts.md).

**Cost.** Two entries in the log, once in a cluster's life.

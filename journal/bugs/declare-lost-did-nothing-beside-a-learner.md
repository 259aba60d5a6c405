# `declare-lost` did nothing beside a node that was catching up

**Found by.** A model testing the storage nodes of 0.7.0, on real processes.

**How it showed.** C was back from a suspension as a learner when A died for good. `status` named `nodes declare-lost A`, which changed nothing. After a restart of C it still changed nothing.

**Cause.** There were two. The command gives its word only to nodes whose etcd is stopped, and a learner whose voters have no quorum runs on. And the survivor that goes on alone had to have the best log, which the learner's could be, by its length or by its name.

**Fix.** If the ledger does not answer, the command first asks each running learner to stop. Where the best log is a learner's, the survivor is the best of the voters, provided that its log counts the same voters and knows the same removals. No commit can have rested on a learner.

**The model.** Rows 3 and 21 to 23 of `tests/storage/model_suspending.py` have `declare-lost`, and all are safe under the new rule. Row 3 is exhaustive, with 61,481 states. In 20 of its decisions the survivor did not have the best log.

**Test.** `tests/starts/test_histories.py`: `declared_lost_beside_a_learner` and `declared_lost_beside_a_restarted_learner`, in [the simulation](../simulating-starts.md).

**Cost.** Beside a learner, the command takes 5 s longer, to see that the ledger does not answer.

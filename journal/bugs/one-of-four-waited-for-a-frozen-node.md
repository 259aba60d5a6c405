# Three of four nodes ran, and the ledger had no majority

**Found by.** A run of random faults on real processes.

**How it showed.** One node of four was frozen, and another was killed and started again. That one said for 150 s that it waited for the frozen node, and `nodes replace` gave up twice.

**Cause.** Two of four are no quorum for the barrier, and the other way in hears from every node. So the rule did as written, and `declare-lost` would have ended the wait.
But the wait that three nodes need is needless among four.

**Fix.** [A third way in](../one-of-four.md), which also covers a fourth that is dead, cut off, or answers beside a frozen etcd.

**Test.** `tests/storage/test_one_of_four.py`, and the model with "four wait for all" planted: freeze, restart, and the nodes wait.

**Wrong guess.** We first looked for a race, since a rerun of the seed had passed. The stall is certain in that state. What varies is whether the run's own script notices it in time to call `declare-lost`.
The model had missed it because it thawed a frozen node whenever there was no quorum.

**That fix was [taken out again](one-of-four-published-a-version-twice.md), with its tests.** The wait is the start-up rule's price, as it is among three.

**Cost.** It was not recorded.

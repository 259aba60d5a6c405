# Two fixes together let a rescue go unmarked, and versions were published twice

**Found by** a model trying to break the rescue's newest fixes.

**How it showed.** By the manual's steps, `declare-lost` said that the ledger had not gone back. `latest` fell from 3 to 0, and versions 2 and 3 were published again. That took no fault in one rescue of four, and no race at all if the survivor had missed a `nodes replace`. With one emptied node the rescue hung instead. Neither fix had been released.

**Cause.** [One fix](rescue-after-a-ledger-node-was-replaced.md) made an empty node call itself a learner if the survivor's etcd did not list it. etcd answers that call before it has read its members from its log, and the node never asked again. The other fix, made at the same time, left learners out of the count that decides whether a ledger may go back, since a learner has passed the barrier. This one had not.

**Fix.** The count leaves out only a learner that has a log or runs. A node with no vote asks again at each attempt.

**Test.** `test_an_empty_node_asks_again_whether_it_has_a_vote` in `tests/storage/test_rescuing.py`.

**Cost.** None.

**Tries and wrong guesses.** The mistake was to borrow the report's `learner` for a second meaning. Each fix passed its own tests and the other's.

**Since.** [The rescue now begins with one voter](../rescue-from-one-voter.md). The announcement and the drop went, with their unit tests, and `tests/storage/test_rescuing.py` plays these cases on real nodes.

**Since.** From `953f3093` a rescue begins with one voter, and the tests of the earlier way are gone.

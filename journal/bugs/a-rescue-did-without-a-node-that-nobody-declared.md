# A rescue did without a node that nobody had declared lost

**Found by.** a model trying to break the rescue from one voter.

**How it showed.** One disk of three was lost, and a second node had started before its disk was mounted. The operator declared only the first. The third node rescued the ledger from its old disk, and the second's newer log was given up when it was mounted.

**Cause.** The rule asked only that the logs and the declared nodes make a majority.

**Fix.** Every empty node must be declared. One whose log is damaged, or was given up for this rescue or to join anew, need not be.

**Test.** `test_a_rescue_waits_for_an_empty_node_that_was_not_declared` in `tests/storage/test_rescuing.py`.

**Cost.** `declare-lost` must name every emptied node, as its advice does.

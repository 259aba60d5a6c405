# An emptied node with old settings did not know its own cluster

**Found by.** a test of the suite, which failed once on a loaded machine.

**How it showed.** After a rescue, one emptied ledger node said for good that no one cluster had most of the other nodes.

**Cause.** Half of the addresses in its settings had been replaced since. Those count for a cluster only while some node still lists them.

**Fix.** If only one cluster answers, and two of its nodes list this node at its URL, it takes that one.

**Test.** `test_a_rescue_goes_on_from_a_disk_that_knows_none_of_the_other_ledger_nodes` in `tests/operator/test_rescue.py`, which now forces that order.

**Cost.** None. With only one live address left in them, the settings must still be corrected, as the node says. A model testing the fix showed that on three nodes, and it is an expected failure in `tests/known_issues/test_storage.py`.

**Tries that failed.** The test was first taken to be at fault, and given current settings. A second reader objected that old settings are the ordinary state after a replacement.

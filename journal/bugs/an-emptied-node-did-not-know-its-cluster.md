# An emptied node with old settings did not know its own cluster

**Found by.** a test of the suite, which failed once on a loaded machine.

**How it showed.** After a rescue, one emptied ledger node said for good that no one cluster had most of the other nodes.

**Cause.** Half of the addresses in its settings had been replaced since. Those count for a cluster only while some node still lists them.

**Fix.** Silent addresses do not count against the only cluster that answers, if two of its nodes list this node at its URL. For an empty disk one such node is enough, if it has a ledger majority. That is part of `chosen_cluster`.

**Test.** `test_a_rescue_goes_on_from_a_disk_that_knows_none_of_the_other_ledger_nodes` in `tests/operator/test_rescue.py`, which now forces that order. `test_an_emptied_node_catches_up_though_its_settings_list_a_replaced_one` in `tests/storage/test_joining.py`, and `test_a_node_with_old_settings_takes_the_only_cluster_that_claims_it` in `tests/storage/test_strangers.py`.

**As first landed,** it always asked for two nodes, so with one live address left the node waited for ever. A model testing the fix showed that on three nodes.

**Cost.** An empty node joins another cluster that works, answers under a name and address in its settings, and lists this node's name at its URL, if all its other addresses are silent. It has nothing to lose by that. The settings must still be corrected if no address in them is live, or if the only live one has no majority.

**Tries that failed.** The test was first taken to be at fault, and given current settings. A second reader objected that old settings are the ordinary state after a replacement. Believing any one node that lists the asker was dropped on paper: a lone disk from before a restore would do, and the node would keep its list of nodes as the newest.

# A node that had lost `node.json` never found its cluster

**Found by.** A run of random faults on real processes, while we tried to repeat another stall.

**How it showed.** One node of three was replaced while a second lost that one file. The second said for good that no one cluster had most of the other nodes. Rounds went on without it.

**Cause.** Its settings now led to one live node. [An empty disk believes one that works](an-emptied-node-did-not-know-its-cluster.md), but a used one has a log to lose, and needs two that list it. It looked for them only in its settings.

**Fix.** If just one cluster answers, and lists this node at its URL, the node also asks the voters in that cluster's lists. Only those that answer for the same cluster count.

**Test.** `test_an_emptied_node_catches_up_though_its_settings_list_a_replaced_one[node.json]` in `tests/storage/test_joining.py`.

**Tries that failed.** The first draft counted every address in those lists. A silent address counts for any cluster that lists it, so a lone old disk would have vouched for itself.

**Cost.** It was not recorded.

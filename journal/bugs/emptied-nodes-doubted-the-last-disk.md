# Emptied nodes would not join a rescue from a disk that had missed a change of the nodes

- **Found by** a model testing the rescue.
- **How it showed.** Three nodes grew to five while one was down, and the other four disks were lost. Started empty with their current settings, the nodes said that no one cluster had most of the others, and `declare-lost` gave up. Nothing was lost.
- **Cause.** An empty node does not believe one disk without a majority among addresses that the disk does not list. That may be a stranger's, or be from before a restore. In a rescue it is all that there is.
- **Fix.** `declare-lost` tells each empty node that it names the cluster's id, as `nodes add` tells a newcomer. The operator's word decides what the node's addresses cannot.
- **As first landed,** it left out a node that had read a list of nodes. One may do so while its other addresses are still silent, and then doubt again. The test failed once that way, and now forces it.
- **Test.** `test_emptied_nodes_join_a_rescue_from_a_disk_that_missed_two_additions` in `tests/storage/test_rescuing.py`, which failed without it.
- **Cost.** None. The rescue still knows only that disk's nodes, so the later ones must be added again.
- **Tries that failed.** [Believing one node that lists the asker](an-emptied-node-did-not-know-its-cluster.md) does not reach this case, since that node must have a majority.

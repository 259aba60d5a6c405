# `status` advised emptying three sound disks

- **Found by** a model testing what the product reports.
- **How it showed.** After a full stop every host started before its data disk was mounted. The empty folders formed a new cluster, and the aggregator took it.
  With the real disks back and all nodes ready, rounds stayed stopped. `status` called all three nodes another cluster's, and said to start them empty and
  declare them lost. A restart of the aggregator was all that it took.
- **Cause.** A process keeps its cluster for life, even one that never had a model, and the advice blamed the nodes even when every one was a stranger.
- **Fix.** An aggregator that has never read a round exits once most nodes are another cluster's, and its unit starts it again. One that has read a round stays,
  since it may be the only one that remembers the right cluster, and says to restart the aggregators if the disks are right. No advice to declare a node lost is
  given while a stranger answers, since that may be the same host with its disk not mounted.
- **Not taken:** choosing again inside the storage client. `init` and `restore` use it too, and could then write blobs to one cluster and the ledger to another.
- **Test.** `test_an_aggregator_that_took_an_empty_cluster_ends_once_the_real_disk_is_back` in `tests/operator/test_watching.py`, and the cases with strangers
  in `tests/storage/test_outage.py`.
- **Cost.** None.

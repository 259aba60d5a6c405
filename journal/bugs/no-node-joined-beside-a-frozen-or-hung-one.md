# No node could join beside a frozen member or a hung disk

- **Found by** models testing the storage nodes: [one a frozen member](a-newcomer-waited-for-a-frozen-node.md), and [one a hung disk](a-hung-node-was-believed-for-ever.md).
- **How it showed.** `nodes add` waited until that node was resumed or retired, and an emptied node could not vote.
- **Cause.** An etcd with no log first asks its peers. It waits for each one's version with no time limit, and exits if the first that answers has an old list of members, as one on a hung disk has.
- **Fix.** All that it learns is its own number and its cluster's, which it writes at the head of a log with no entry. The node now writes that log itself. etcd then starts as after a crash at that moment: it asks nobody, and waits for the leader's call. Another node gives the cluster's number (`GET /v1/etcd-id`).
  The waits for a frozen member are gone, and with them *guests*, which stored blobs meanwhile. A node is still not renamed if its restart would wait for a frozen member.
- **Not taken.** A proxy for etcd's peer calls, with time limits. It would carry all of Raft's traffic until the next restart.
- **Test.** `test_a_node_is_added_beside_a_member_that`, in `tests/storage/test_joining.py`.
- **Cost.** We write one more thing in etcd's format, beside fences and rescues. etcd's own check of a newcomer's release against the cluster's is skipped, so one that is too old fails later, when it applies the log.

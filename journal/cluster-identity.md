# Telling our nodes from another cluster's

**Problem.** A storage node died, and a node of another cluster was started at its address. A client that happened to ask it first
took `latest` from 3 to 0. Clients asked any node that said it was serving, and learned the list of nodes from the first answer.
A certificate does not help: test clusters have none, and one authority may sign several clusters.

Nodes already had an id, the token with which their etcd was founded, and compared it when they started. Nothing else did.

## Checking a call

| Option | Verdict |
|---|---|
| Compare etcd's `cluster_id` in each reply | Too late: the write has landed in the stranger's ledger. |
| A guard on a key that holds the id, in every transaction | Exact, but takes one of etcd's 128 operations and a read to tell it from other failed guards. It does nothing for blobs. |
| A header with the id | etcd and nodes of 0.1.0 ignore it. |
| **Ask the node who it is, after connecting and before first use** | An address cannot change hands under an open connection. It covers etcd, blobs and old nodes, and costs one round trip for each new connection. |

We took the last, and the header too, which covers a proxy that reconnects behind an open connection. A node that has not yet
joined any cluster could still join another, so a connection to it is checked again at each use.

## Choosing the cluster

A new process remembers nothing, and the first answer may be the stranger's. A setting with the id would be exact, but nobody
would have set it, and a restore makes a new cluster. So a process takes the cluster of **most of the addresses in its settings**. An
address that is silent counts for a cluster that lists it, so that one live node of three is still enough for `nodes list`. The
process goes on as soon as a majority has answered alike, so a lost site delays no start. A node with an empty disk chooses the same way.

The price: settings in which most addresses are of retired nodes used to work, and are now refused with a message. From the
outside that case is the same as a stranger beside silent nodes. With a single address there is nothing to compare at the start.

An SQLite node had no id, and now draws one. A node of 0.1.0 with SQLite has none, and is a stranger to any process that has an id.

## A second host with a node's settings

The cluster's id does not tell two copies of one node apart. In a rehearsal on separate machines, a fourth host was started with the third node's folder. Its etcd answered the leader under that member's id,
so the real member panicked and set its sound ledger aside, again and again. One more emptied disk then stalled the cluster until `declare-lost`.

Before each start of etcd, a node now calls its own URL, and waits while another process answers there. That is one request for each start, and up to 2 s if the address is silent.
Only this option was built. The others were ruled out by reasoning:

| Option | Why not |
|---|---|
| Require an answer from itself | A host behind NAT may be unable to call its own address. |
| Exit instead of waiting | A replacement host would need starting again once the old one has stopped. |
| Ask all the time | Every node would pay for it in every round. |

So a copy that starts while the real node is down, or that cannot reach it, was not stopped. That could lose versions, and [another node now makes the call](bugs/second-host-voted-for-the-first.md).

## Tests

`tests/storage/test_strangers.py` gives a dead node's address to a stranger with either ledger, under a client that has just been
told to trust that address. The chaos fault `stranger_at_dead_address` gives the stranger a model at version 0, restarts every
aggregator, and checks that it was never joined or written to.

## An aggregator with few addresses

An aggregator with fewer than three addresses also counts those that it noted in its `scratch_dir`, until its `storage` setting changes.

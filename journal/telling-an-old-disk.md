# Who can tell an old disk that the cluster has grown

## The problem

A cluster grows from one node to three, and the first machine is restored whole, settings and all. It is a complete cluster of one, with the right id.
After [the first fix](bugs/old-disk-started-alone.md) it still served its old ledger until some node happened to call, and a running node calls one
other at random every 10 s. An aggregator that restarted meanwhile, with settings as old, took `latest` back. Two such nodes of five could also stall the start for good.

Nothing on that machine can know. So we listed who can, and found a gap at each.

| Who knows | The gap | Now |
|---|---|---|
| A later node that runs | It called late, and by chance. | It tells the first voters its lists every second, and no node starts without a barrier before it has listened for 2 s. |
| An aggregator that has run since | A restart lost its lists. Its note of addresses even made it take the old node. | The note has the newest lists, under any settings. |
| Any client that has seen newer lists | It refused the node, and left it serving others. | It tells the node. |
| A client whose settings name later nodes | With ledger machines, silent storage nodes counted for the old one, which lists them. | They do not while as many addresses that it lacks are silent as it has voters. |
| The old node, once told | A restart forgot it. | `node.json` has `heard`. |

## Options for the first row

| Option | Verdict |
|---|---|
| Everyone calls everyone each second | 20 calls a second on five nodes, in every cluster. |
| Call only nodes that seem to be down | A restore can fall between two looks. |
| Listen on etcd's peer port, which Raft's peers dial all the time | No idle cost, but a second TLS server that reads etcd's private headers, and those do not give a node's URL. Not built. |
| **Call the first voters only, and only once the nodes have ever changed** | Newcomers are listed last, and an outgrown list has at most half of today's voters. So any majority of it has one of the first quarter: one call a node and second up to five voters. |
| Start etcd at once, and hold back only serving | It would hide the 2 s. But that member has the real one's id, and could vote without a barrier. |

## The stall

Two old nodes that ran on together have the highest terms, so they take places among the best logs, and can never vote for a node that they do not know.
Only a barrier through their own ledger proved it outgrown, and the first to learn that took the quorum from the second.

We had refused to rank such logs last, because a node notes its lists later than its log takes them, so a log that seems outgrown may hold a commit.
The way out is to ask the log. etcd keeps a record's bytes whole in both its files, so the node searches them for the later voters' addresses. If most are absent, the log
has no entry from that list or after it, and ranking it last loses nothing. A false match only leaves it where it was. It keeps its log, and still starts on it if it is needed.
Counting it as empty was the first draft: an honest node that had slept through the growth would then have used up one of the losses allowed.

Reading for this found one more hole. A node kept its log after a barrier if its *epoch* had reached the last change of the nodes, and a ledger that runs alone raises its epoch.
It now compares the change that it noted.

## What remains

At first nobody called a node that had lost its vote, so what follows [was false of those](bugs/a-retired-machine-served-its-old-ledger.md).
The old ledger is served only while every later node, and every client that has seen one, is down or cannot reach it. A call that takes over a second counts as none.
It is believed only by a client with settings as old and no note. Those parties are then exactly the cluster as it once was, and no rule could refuse them without refusing that cluster its own restart.

## Checks and cost

In the model, "no listening" lets an old ledger say ready beside running nodes, and "terms alone rank" stalls. Today's step passes both.
The model takes the 2 s as enough for a call, so it checks the order and not the time. `tests/storage/test_old_lists.py` has the cases on real nodes.
Our first real test of the stall passed on the old code: both nodes made their barriers before either had stopped. It now empties one of them.

A start after a full stop takes up to 2 s longer. A cluster whose nodes never changed makes no more calls.

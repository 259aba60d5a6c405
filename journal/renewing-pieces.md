# Who makes up for a lost disk

**Problem.** With one piece a node and no slack, a lost disk leaves every listed log one failure from gone. "Ready" must mean that a node no longer counts toward the minority, so someone has to make up for it first.
In 0.2.0 every node copied every live sum and log at each restart of any node. With pieces that would be *k* times what a node holds, and up to 26 GB each at 50,000 phones.

## Options

| Option | Cost of a restart with a sound disk | |
|---|---|---|
| Every node copies everything | N × all live bytes | The storm that we had. |
| Every aggregator stores all its sums again when the epoch rises | A model for each aggregator: 5.8 GB at 32, before coding | This was the plan. It needs a second mechanism for a dead aggregator's blobs, and makes a node's readiness wait for aggregators. |
| The node rebuilds its own piece | Nothing | It must read the whole blob anyway, and choose a number that no absent node holds. |
| **The node takes a census, and copies a whole blob where it must** | Nothing | It writes *k* times the piece's bytes to its disk, until the blob is replaced. |

## The node's part

Only losses that spare a node depend on its disk. So a node *does its part* for a blob if *k* pieces remain after every such loss: its own pieces and those of the smallest half of the others must come to *k*.
A silent node counts as empty. The node can check this alone, and a whole copy always satisfies it. Nodes need not agree on anything, because what they hold only grows.

Every allowed loss spares one node of any majority. So once a majority do their part, the blob is durable under the present list. That is the condition that `membership.py` already waited for between changes, and it stayed as it was.

A node checks after its own start and after a change of the list. Another node's restart is that node's business: if all checked then, all would see the empty disk and all would copy.
After a change of the list they do all check. A ready node therefore copies nothing while its list of doubts shrinks by itself, as aggregators replace logs or the newcomer copies them.

`python -m benchmarks.storage restart`, with 300 MB of sums on five nodes that nobody will replace. One run each, on a busy machine:

| MB copied by each node | 0.2.0 | Now |
|---|---|---|
| After a restart with a sound disk | 270, 98, 0, 203, 0 | 0, 0, 0, 0, 0 |
| After a restart with an empty one | 300, 150, 195, 8, 8 | 300, 0, 0, 0, 0 |
| Seconds until that node was ready | 3.4 | 4.9 |

It copies one blob at a time and rests as long as it works, because writes now wait for every node. A dead writer's blobs go first, and then the newest, since the oldest logs are about to be replaced.

## The model

`python -m tests.storage.pieces_model` follows one blob from every way that a write can end, through any order of lost disks, censuses, copies, additions and retirements. It calls the product's rule.
Promise 5 holds in all 25,933 states on 1 to 7 nodes, and all 247,276 on 8 to 10. On 14 and 15 nodes it did not finish in three minutes.

| Mistake | Shortest failure |
|---|---|
| A piece too few | The write itself |
| The margin counts only nodes that answer | The write itself, on 5 |
| The margin is the largest minority | Write on 2, retire |
| Ready without a census | Write on 3, lose a disk, become ready |
| No census after a change, or a second change does not wait | Write on 1, add, retire |

## Should every node hold whole versions?

We kept that, also for 15 and 55 nodes. A node's cost does not grow with the cluster: 450 MB a round, which is 1% of what it takes in at 50,000 phones. In return a version is read with one request,
any one disk can give it back, and old pieces never need repair. Keeping versions in pieces would use a seventh of the disk at 15 nodes, but each replaced disk would then rebuild pieces of the whole history,
reading *k* times what it stores. Build that if disks become the limit before a retention is acceptable.

The rebuild is paced in the same way, unless the node is not ready yet. It costs more than copying did, since every node now fetches everything: on three nodes, 3.9 core-s for a version of 260 MB against 1.7.
While some nodes have the whole file and some only a piece, a reader may fetch pieces in vain. We estimate a third more bytes in those seconds, and left it.

## Refilling, step by step

A node that starts hashes its sums and logs, and asks the others what they hold. It copies a whole blob only where a loss that the promise allows could
otherwise leave too few pieces. So a restart with a sound disk copies only the versions that it missed. With an empty disk it copies one sum or log at a time, resting as long
as it works, while aggregators replace the rest.

After a node is added or retired, every node does the same for the new list, and reads from the node that left if it must. A further change waits until a majority have, and every node that is ready.

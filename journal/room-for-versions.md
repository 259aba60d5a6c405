# Room for versions

## The problem

[Logs filled the disks](bugs/logs-filled-the-disks.md), and a round can free its logs only by writing more.

## Who keeps the room

| Option | Verdict |
|---|---|
| Aggregators stop at a share of the disks | They learn of free space seconds late, and each sees only its own models. |
| Versions may use the ledger's reserve | That is 256 MiB, and a version may be 1.5 GB. |
| Delete the logs before the version is written | A crash would then lose receipts. |
| **Each node refuses commits first** | Chosen: `storage/node/earmarks.py`. It needs no new message, since a node reads every manifest anyway. Aggregators already know what to do when a write fails. |

In 0.7.0 the rule named the one write that it held back, the commit, and [every other kind took the room](bugs/other-writes-took-the-versions-room.md). The last section has the rule that replaced it.

## How much, in 0.7.0

| Option | Verdict |
|---|---|
| The largest version | Enough only if closes go one at a time, and each frees more than it writes. With 21 nodes a version is whole on each and its logs are quarters, so it frees less. |
| A version of every model | A paused model would hold room for ever. |
| **A version of every model whose open round has a commit,** less what is written of it | Chosen. A round's first commit pays for its version, so rounds that have begun come before those that have not. |

A disk that refuses commits by this rule is at most one round from full, unless a retention frees as much as each round adds.

**The size is a guess.** It is the latest version's, doubled for a layer with under two steps, since the first adds the optimiser's state and the second the average. A value takes 7.75 bytes in version 0, then 13.75, then 17.75.
Whitening adds about 10, and only the close decides on it. So in the one round in which a model takes it up, the room can be a third short. Keeping 28 bytes a value for every model would have refused commits on disks that had twice the room they needed, so we did not.

## Smaller logs

A commit earns an eighth of its log's bytes, and spends that on storing the sums that have waited longest. It paid 4 bytes a value, though a squeezed sum takes about 1.3. It now gets the difference back. Private rounds do not squeeze, and are unchanged.

`layerfold bench --paced --cdn --lean --tls --seconds 120 --storage-nodes 3 --processes 1 --timeline --seed N`, with 1,000 phones and an aggregator killed. Each pair ran side by side on four crowded cores, with the nodes' files in memory, and every total was verified.

| Seeds 1, 2 and 3 | By the size in memory | **By the stored size** |
|---|---|---|
| Committed over uploaded bytes | 0.59, 0.61, 0.61 | 0.64, 0.66, 0.63 |
| Core-seconds | 58.3, 63.8, 62.1 | 59.0, 60.3, 59.3 |
| Most on one node, with two versions of 0.97 GB in all | 2.03, 2.47, 2.03 | 1.65, 1.64, 1.68 |
| Receipt p99, s | 2.4, 3.0, 2.3 | 2.3, 3.6, 3.6 |

So commits carry 3 to 8% more bytes, and the core-seconds did not show it. The receipts' p99 was worse in two pairs. It is set by ten phones at the kill and the close, on cores that other work shared, so those runs cannot say whether that is real.
By arithmetic the open round takes a third of the room, and a replay after a crash reads a third as much. [At full size](full-size-across-sites.md#full-size-again) the open rounds fell only from 16 GB to 10.7.

## What that rule cost

In that same round the nodes refused commits although logs and versions would just have fitted, and a quarter of the phones were lost to it. The rule takes no credit for the logs that each publication frees. A rule that did would need each model's logs counted, and a bound on the closes that are under way at once. We kept the one that cannot stall.

## The rule turned round, in 0.8.0

Now no write may use the kept room unless `Earmarks.admit` names it. [The manual](../docs/storage.md#a-full-disk) has the list.

**Telling a close from an operator's copy.** `compare` and `adopt` write weights under the open round's number, so a name does not tell.

| Option | Verdict |
|---|---|
| The close marks its writes with a header | Aggregators of 0.7.0 send none, and a relayed copy would need it too. |
| The node goes by its last poll of the ledger | That is up to 8 s old, and the close would be refused meanwhile. |
| **The node reads the ledger before it refuses** | Chosen. It costs one small read, and only on a disk that is that full. A copy that an operator stores while the round is sealed still passes for the close. |

**Which copies are repairs.** A damaged blob counts as a loss only until it is found, so it must be mended. So must those of an emptied disk, which is one node's business and leaves the majority its room. After a change of the list, or a suspended vote, *every* node copies, and the pieces are still enough. After a restart a node is simply not ready meanwhile, which is what promise 5 asks.

**How much.** `close_size.py` works out the most that a close can write, and a test holds it to within 3% above what the optimisers do write. Under Muon that includes whitening from the second round, which a thin fleet never takes up. We had turned that down as too dear. It is the only way to keep the promise in the round that does take it up, and the credit below pays for it where there are many models.

The ledger's growth cannot be foreseen: etcd takes 64 MB at once for a new log. Keeping that much more would have refused every commit on a disk with 60 MB to spare. So a close may use half of the ledger's reserve, which is there for that growth.

**Credit for freed logs.** Say close *i* writes *w*, and its publication frees *f*. It adds *w* - min(*w*, *f*) for good, and min(*w*, *f*) for a while.

| What is kept beside the lasting parts | Verdict |
|---|---|
| Every passing part, as in 0.7.0 | Any number of closes may stall half done. It cost a quarter of the phones at full size. |
| The largest | Enough in any order, but one close that stalls with its layers stored stops all the others. |
| **The two largest** | Chosen. With one or two models it is the old rule. |

Credit needs an order among closes, or each would write half of its version and none could end. First come, first served on each node is not enough: three nodes could each favour another close, and none would have a majority. So a close must leave room for those that were sealed before it, by the ledger's revisions, which all nodes see alike.

With this rule [the full-size run](limits-on-separate-machines.md#full-size) counted every phone. Whitened versions of the same models did not fit those disks.

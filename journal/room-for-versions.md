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

Replays and refills may use the room. They keep what was acknowledged, and a replay ends its logs.

## How much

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

## What the rule costs

In that same round the nodes refused commits although logs and versions would just have fitted, and a quarter of the phones were lost to it. The rule takes no credit for the logs that each publication frees. A rule that did would need each model's logs counted, and a bound on the closes that are under way at once. We kept the one that cannot stall.

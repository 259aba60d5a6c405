# A version's way to fourteen nodes in two sites

## The question

**With no commit under way, how long does one version take to reach fourteen nodes in two sites, and what bounds that?**

At [full size](full-size-across-sites.md) a close stored for up to 45 s. No queue of closes can help if one version alone takes 20.
`python -m benchmarks.one_version` plays that in network namespaces. It needs about a core for each node, and our 32 were shared with other work, at a load of 67. It gave 4.9, 18 and 27 s for 4.5, 45 and 109 million values, against a floor of 0.2, 2.2 and 5.2. That cannot tell the relay from the lack of cores, and has no real disks.
The smallest cluster that can is the fourteen live nodes, the ledger and one writer in each site, with no phones.

## The floor was not the link's speed

Machines of four cores, 50 ms apart, with 0.05% loss and packets of 60,000 bytes. A disk wrote 0.9 to 1.6 GB/s. One machine alone sends 290 MB/s, and by that the largest model's 1.5 GB would take 5.2 s.
But in a relay every node sends while it receives. So we had all fourteen send plain TCP to a neighbour in their own site at once. **They took in 72 to 385 MB/s, with a median of 175, and the slowest four 72 to 119.** Their hosts stole up to 45% of their time during a version.
Every sound node takes every byte, so the slowest sets the floor: about 6 s for 45 million values, and 15 s for 109.

## What we tried

Seconds to store a first version, twelve layers at a time, in each run. They ran one after another on one cluster, and the hosts' luck is as large as most of the differences.

| The writer | A node fetches a layer's files | 4.5M values | 45M | 109M | Hops between sites, of 336 |
|---|---|---|---|---|---|
| Any node from any | One by one | 4.2, 2.9, 3.8 | 9.4, 8.4, 9.0 | 16.9, 15.3, 15.9 | About 180 |
| Any node from any | Together, eight files in all | 3.1 | 9.2 | 17.5 | About 185 |
| One copy between sites | One by one | 4.2 | 17.5, 10.1 | 20.4, 20.2 | About 40 |
| **One copy between sites** | **Together, four files in all** | 3.0 | **9.3, 6.1** | **15.4, 11.7** | About 38 |
| One copy between sites | Together, eight | 3.2 | 6.3 | 13.7 | About 30 |
| The same, with all 24 layers at once | Together, eight | 2.0 | 5.1 | 14.6 | About 28 |

Neither change gained time by itself. In the third row the writer's own first hop took three to seven times as long as in any other, so we take its host for the cause, and cannot show that. Together they are at the floor, and send a fifth of the bytes between sites, which a consortium pays for.
Eight files at once would double a node's memory for copies, and all layers at once an aggregator's for the close. Neither was taken.

The writer knows no sites of nodes. It calls those near whose handshakes were within 5 ms of the quickest. With three live sites, the two far ones share a tree.

**What went wrong.**

- Our first four runs of the new relay showed no gain, and crossed sites as often as before. The benchmark's writer had made no commit, so it had never reached most nodes, and took them all for far. It now commits first. Those runs are not in the table.
- A node that waited for a source could be called late for that wait. It is now judged only while it copies.
- Up to half of the layers still got a second copy from the writer, since the far site's patience left out the journey. That was mended after these runs.
- A new test found that a node whose source was cut off could be given the same source again.

## Must a close wait for every node?

| Option | By arithmetic, for 109M values | Verdict |
|---|---|---|
| Wait for a majority of whole copies | With a site dark that is 11 of 14, so the floor is the fourth slowest node's: 13 s | A rescue from one disk [would lose the newest version again](bugs/a-fresh-version-was-lost-with-most-disks.md), for an eighth of the time. |
| Pieces, which the nodes join later | The writer sends 3.5 times the bytes: 18 s | Slower, and the same loss |
| Only the weights go to all, and the optimiser's state in pieces | A node takes two thirds of the bytes, and the writer sends twice as many: 10 to 11 s | The best that is left. A rescue would begin its optimiser afresh, which changes what it promises. Not built. |

## Must the rounds fall due together?

Only the first ones do, after `resume --all`. Each round opens when the last is published, so the queue spreads them once, and they stay spread. Spreading the first deadlines would do the same sooner for the small models, and nothing for the longest close, which is one model's bytes.

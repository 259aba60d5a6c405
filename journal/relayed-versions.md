# The nodes copy a version from each other

## The problem

A version went whole from the aggregators to every node, so that [a rescue from any one disk has it](bugs/a-fresh-version-was-lost-with-most-disks.md). That is fifteen copies at fifteen nodes. With placement, one aggregator's link may have to carry them all.

## Options

| Option | The aggregators send | Verdict |
|---|---|---|
| Pieces, and nodes join them later | 2.1 versions at 15 nodes | It keeps promise 5, and brings the rescue's bug back. |
| Pieces, and the close waits until they are joined | 2.1 | Every node decodes every file, and two waits follow each other. |
| A chain through all the nodes | 1 | One silent node breaks it, and a node would have to stream what it has not checked. |
| **One whole copy, and each node that has it serves two more** | 1 | Chosen: `storage/client/relay.py`. |

The writer still hears from each node that the files are on its disk, so the rules for a durable write and a late node did not change. Each batch starts at another node. A node that reaches no other is sent the bytes directly. If a silent node holds the only copy, the writer sends one more after a second, and then two.

**Each node still takes every byte.** That is the floor for as long as a rescue needs one disk only. With three nodes or fewer nothing is relayed.

## What went wrong on the way

- Writes were timed from the start of the batch. A silent first node then made all the others look slow, and so was itself called late only after five times that. Each node is now timed by its own hop.
- If the first node was cut off from the other nodes, two of them hung on it, and with five nodes the close took 19 s. A model that tested cut links found that. A node whose source has served nobody in a hop's time now tries a second source beside it.
- A node held eight batches in memory, which took its peak from 0.15 GB to 0.45. It now holds four files, and the peak has not been measured again.

## Figures

`python -m benchmarks.close --model tenth --mbit 100 --aggregators 1 --storage-nodes N --rounds 2` stands for a full-size model on links of 1 Gbit/s. It ran on three cores of a crowded Xeon, with TLS and 1,500-byte packets, and no delay.
One copy of the version takes 5.0 s of such a link.

| Nodes | Sent by the aggregator | Sealed to published in two rounds, s | The aggregator's core-s |
|---|---|---|---|
| 3 | Every copy | 16.0, 16.1 | 1.0, 1.1 |
| 4 | One | 7.2, 7.3 | 1.0, 0.9 |
| 7 | Every copy | 37.5, 37.6 | 2.0, 2.0 |
| 7 | One | **8.0, 8.8** | 1.2, 1.3 |

With the second source added, seven nodes took 9.2 and 8.3 s. Fifteen and 55 nodes ran only in simulated time (`tests/storage/test_spread.py`), where no node sends over two versions' worth.

**We guessed wrong about three nodes.** On such links a relay would halve their close too. They keep the direct way for now, since a relay makes nodes read from disks that [already bound many closes](closes-in-turn.md#figures), and we did not measure that case.

The price is that nodes read and send what they used only to receive. In a short round on five nodes, their core-seconds rose from between 8.7 and 10.5 to 11. On five nodes that share one disk, a close took 3.1 s against release 0.6.0's 2.5, and the second hop is the likely cause.

## No relay on a fast link

The relay was why the customer's close went from 2.3 s in 0.6.0 to 3.2. In `python -m benchmarks.close`, on three cores, the time from the last step to the last layer stored rose from about 1.5 s to between 2.7 and 3.5. The step itself was no slower.

| Option | Verdict |
|---|---|
| Relay only from six nodes | Five nodes on 1 Gbit/s would be back at 25 s, by arithmetic. |
| Send more copies whenever a lane is free | Layers come in a burst, so lanes are busy on any link. |
| Judge the link by how long writes take | That has the disk in it: 53 to 494 MB/s over loopback, and 28 to 99 on 1 Gbit/s. |
| **Judge it by the kernel's delivery rate** | Chosen. The best of a few writes is several GB/s over loopback, and was never over 123 MB/s on 1 Gbit/s. |

The writer sends every copy itself if most nodes' links have shown 250 MB/s for each node of the cluster. So five nodes need 10 Gbit/s, and fifteen 30. With no measure yet, it relays. The 250 is a guess at a disk, and no link between those two speeds was tried.

`layerfold bench --paced --tls --lean --phones 600 --speed 12 --processes 12`, on a 32-core EPYC that ran nothing else, in turns, and all verified:

| | The close, s |
|---|---|
| 0.6.0 | 2.90, 2.11, 2.35 |
| With this change | 2.03, 2.31, 2.28 |

## Small layers between sites

`python -m benchmarks.close --model tenth --aggregators 1 --sites`, with sites 30 to 70 ms apart, on three crowded cores. Times are from sealed to published, for each round of one run.

| Five nodes, `--mbit 1000` | The close, s |
|---|---|
| A request for each layer | 4.3, 4.2, 3.9 |
| [Layers share a request](far-closes.md), and a node fetches its files one by one | 4.7, 8.5, 4.7 |
| The same, and it fetches six at once and syncs them together | **4.1, 3.5, 3.4** |

So sharing first made relayed closes worse, and we saw that only because we measured three nodes again:

| Three nodes | Direct | Relayed, one file at a time |
|---|---|---|
| `--mbit 100`, with no sites | 11.6, 12.1 | 9.2, 7.2 |
| `--mbit 240` | 6.5, 7.0 | 6.0, 5.7 |
| `--mbit 1000` | **2.0, 2.1** | 4.1, 5.3 |

They keep the direct way. A far node's delivery rate is low on any link, so it cannot tell the first row from the last.

# What a masked round costs, and its memory

[The first figures](masked-rounds.md#what-it-costs) were 1.54 and 1.65 times a round without masks, on four crowded cores. The aims are 1.6 times, a receipts' p99 of 2.5 s, and a close at most 4 s longer.

## Where the time goes

`perf` over all servers was flat: the kernel had 37%, AES-GCM 19%, Python 16% and copies 10%. The masks' own arithmetic had 1%. Nearly all of the extra is bytes on their way to storage, so the only lever is to store fewer.

| Change | What it gained alone |
|---|---|
| Updates of one commit and one cell are added before they are logged. Their sum is no longer than one of them. | The log went from 7.5 MB an update to 5.6. In one pair of 1,500 phones on crowded cores, the aggregators' working threads went from 42 core-seconds to 37, and the total stayed at 134. The gain is less where layers are trained evenly. |
| A total keeps views of the parts that it is given. It used to clear a record for each cell, and add to that. | Not timed alone. |
| A dead aggregator's cells are fetched once the round is nearly due. | See below. |

## Three pairs on a quiet machine

`layerfold bench --paced --tls --lean`, with and without `--masked`, on a 32-core AMD EPYC. Each pair ran side by side with one seed, on 16 cores each and one disk. The early fetch was not built yet.

| | Without | Masked |
|---|---|---|
| Core-seconds | 333, 337, 313 | 509, 506, 466: **1.53, 1.50 and 1.49 times** |
| Of those: storage nodes | 33, 35, 33 | 101, 113, 94 |
| Aggregators' working threads | 61, 61, 54 | 120, 114, 106 |
| Holders | | 24, 23, 22 |
| An upload, MB | 4.2 | 7.5 |
| Receipts' p99, s | 1.79, 1.77, 1.74 | 1.88, 1.82, 1.84 |
| The close, s | 2.2, 1.9, 1.6 | **7.0, 10.2, 7.0** |
| An aggregator's memory, GB | 1.4 | 2.8, 2.6, 2.7 |
| Layers in buckets too small | | 0.9%, in a first round that nobody steers |

So the p99 of 2.9 s had been the crowded cores. **My wrong guess** was that the close would shrink with more cores too, and it missed its aim in all three.

## The close

I timed each stage in a round of 1,500 phones, on four cores that also ran other work. The aggregator that is killed halfway leaves a blob for each of its cells, and its replay leaves another: 240 blobs here, and about twice that at 5,000 phones.

| One run each | Before | With the early fetch |
|---|---|---|
| A layer's wait for stored cells, s | 3.8 | 0.2 |
| All totals ready, s | 7.3 | 3.8 |
| The close, s | 13.1 | 10.1 |
| An aggregator's memory, GB | 2.4 | 3.2 |

What is left is 9 core-seconds in the two aggregators, of which unmasking has 2.1 and the optimiser 2.8.
At 5,000 phones it is 11 core-seconds, which took 6.2 s on the two or three cores that were free. **I could not repeat the quiet pairs, so the aim is not shown to be met.**

## Against Flower's SecAgg+

`benchmarks/flower_secagg.py` runs Flower 1.42's own workflow and client mod in one process, so its server pays for no network, TLS, download or disk. There are 40 phones, and six vanish. Three runs each, on the same machine:

| | Upload, MB | Times online | Server's core-ms an update |
|---|---|---|---|
| SecAgg+, 10 neighbours | 60 | 4 | 156, 173, 168 |
| SecAgg+, 20 neighbours | 60 | 4 | 322, 367, 342 |
| Layerfold, all servers, with downloads and a kill | 7.5 | 1 | 100, 101, 93 |

## Memory

A round's full cells take 120 kB a phone, or 23 GB at 200,000 phones, and `memory_gb` counted only one cell for each maker and layer.

| Option | Why not |
|---|---|
| Count them, and refuse to start with less | An aggregator cannot know its share of the phones, so each would need room for all. |
| Larger buckets | They [cost precision](masks-steps.md). |
| Forget a full cell once it is stored | Every close would then be the slow one above. |
| **Use what the plan leaves of `memory_gb`, and then files** | Chosen. |

Each maker's newest cell stays in the pool, since a mapped file that keeps changing is written back again and again. Answers between aggregators that do not fit in the pool go the same way. Only ciphertext does.
Those files are trusted as swap is, with no checksum. If the disk is full the cells stay in memory, because the other choice is to stop counting.

One round of 5,454 phones ran with `memory_gb=3` and no downloads. The aggregators had 83 and 22 such files, the larger one peaked at 2.3 GB, and every total was right. 200,000 phones are not measured.

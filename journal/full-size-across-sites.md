# 200,000 full-size uploads across sites

## The question

**Does the cluster that the arithmetic asks for count 200,000 full-size uploads over 32 models in ten minutes, with a site dark and an aggregator killed?**

With 40 ms between all processes on one machine (`benchmarks/far.py`), small updates now meet the waits. What is left needs real machines: 11 Gbit/s of uploads, more than that into storage, each node's own disk, and TCP's windows over 50 ms.

We measured the links first. Between sites 50 ms apart, with 0.05% loss and 60,000-byte packets, a machine of four cores sent 2.3 Gbit/s on eight connections. One connection carried only 0.43 Gbit/s, since Linux gives it a send buffer of 4 MB. A disk wrote 311 MB/s.
For such links the arithmetic asks for 18 aggregators and 21 storage nodes, which need six machines for the ledger. The dark site's servers share one machine.

## The first try collapsed

Commit `f6c981fb` with the first rule for uneven commits. Twelve aggregators of four cores and fourteen storage nodes were live, and ten machines played phones. The models had 1.2 billion values in all.
**The cluster counted about 50 uploads a second of the 333 that were offered,** so we stopped it after three minutes. Nothing was verified. There were five causes, and the first two were found by others who read its logs or ran into the same wall.

1. **Memory was shared among all 32 models,** though a server only visits most. Every model had its least plan, so a commit held one or two updates and could never become a sum.
2. **Bodies that arrive within 8 s were refused** once the buffers were full, and not put in a file.
3. **Refusals multiplied.** A server answered 70 to 400 a second, of refusals and of look-ups that followed them, and passed 2,282 bodies on while it counted 485. See [uneven commits](uneven-commits.md#a-refusal-that-comes-back-every-second).
4. **Far storage nodes were taken for late,** so commits were sent more times over.
5. **The machines were full.** Their tunnels took a core of the four, and their hosts stole 2 to 44% of the time. The phones' loops ran at 85%, mostly on retries.

We had guessed that the door of commits was the first cause, since it gave the refusals. It was only the messenger.

**The second question** is the same, with those mended and with machines of eight cores.

## The pace is kept, and the waits are missed

Two rounds, with twelve machines for phones, which were 30 ms from both live sites. An aggregator lost its power at a crest, and was started again 2 s later. Every model published, and **every total was recomputed and matched.**
There were no downloads, and no step was whitened. We took seed 43 because its models are the smallest of 60 seeds, 0.88 billion values against a median of 1.36, so that they might fit the disks. The mean update is 4.2 MB with any seed.

| | `bbab9e3f` and two later fixes | `e4b74698` | Target |
|---|---|---|---|
| Phones counted | 197,864 | **201,809** | 200,000 |
| Uploaded, GB | 838 | 854 | |
| The last receipt, s from the start | 570 | 612 | 600 |
| Last byte to receipt: typical, slowest 1%, longest, s | 2.4, **8.9**, 54 | 2.3, **9.8**, 66 | 3 and 30 |
| The slowest 1% of the uploads that were open at the kill, s | 20 | 39 | |
| The whole close: half, 90% and the last, s | The disks filled | 31, 42, **58** | 10 |
| The last version, s from the start | 924 | 636 | |

**Receipts wait for the links.** An aggregator took in 1.3 Gbit/s and sent 1.6, through one tunnel that carries about 2.3 each way alone. Its connections lost 1 to 5% of their bytes in bursts, and ran at 0.2 to 0.4 Gbit/s.
A commit took 1.05 s at the median and 2.1 s at the 90th percentile. Claims and the ledger were 0.45 s of that, and the rest was sending 3.5 times its bytes. The largest, of 100 to 190 MB, took 3 to 6 s, and a phone may wait for two. Two thirds of the slowest 1% only did that.
The arithmetic allows links 70% full. Then a commit's bytes alone take 1.05 s of each 1.5, so that sizing could never give a p99 of 3 s. [The manual](../docs/performance.md#sizing) now has a column for 35%. We did not run that shape, which would need about twice these machines.

**Closes wait for the storage nodes.** All 32 rounds fall due within a minute or so, and each node must take every version beside the last commits. The nodes took in 1.5 to 2.4 Gbit/s then, which is all that their links and disks carry. The slowest close had added and stepped in 1.6 s, and stored for 45.
The [line of closes](closes-in-turn.md#one-line-for-the-cluster) was in force, and a model of 4.5 million values still stored for 18 s. We [later found why](bugs/slow-closes-let-in-more.md) the line let in more than the nodes could take.

**The first of the two filled its disks.** Logs of commits may grow to eight times a model's sums on each of its homes, and took 16 GB of each node's 25. With no room, no round could publish for four minutes, and so none could free its logs. Once we had moved version 0 to a second disk, all closed with no command.
For the second we moved it beforehand, and two nodes still ran out for a moment near the end. `status` now adds up all models' open rounds, and warns.
A log earns its checkpoint by the sums' size in memory, though they are stored in about a third of that. Charging what is stored would cut those 16 GB to about 6, for about 8% more bytes in commits. That was [built later](room-for-versions.md#smaller-logs).

## A tenth of the size, on few servers

Here links are no limit, and the question is the round trips. Six aggregators of four cores and three storage nodes stood in three sites, of which one was cut off. Rounds lasted 300 s at 333 phones a second, an aggregator lost its power halfway, and all totals matched.

| | Counted of 100,000 | Receipts: typical, slowest 1%, longest, s | Closes: half and last, s |
|---|---|---|---|
| [Before](where-the-time-goes.md#on-separate-machines), on two cores each | 62,372 | 2.8, 148, 282 | 20, 42 |
| `ee54ea0d` | 94,385 | 2.5, 39, 73 | 14, 26 |
| The same, but phones leave a silent server after 1.8 s, not 1 | 101,871 | 2.2, 30, 54 | 19, 34 |

No model starved. But **four loops cannot carry the crests on these machines,** whose hosts stole up to half of their time. A commit took 0.6 s while the loops had room, and 1.2 to 2.6 s once they were full.
Phones then left servers that were only busy, 39,000 times, and were passed back to them. The longer patience made that 27,000, and doubled the other refusals. One pair cannot tell its gain from the hosts' luck, so the clients are unchanged.
This is [the bug of overfull loops](bugs/overfull-loops-count-almost-nothing.md), which was still open then.

## Power cuts

One machine cannot drop a disk's unsynced writes. So the same nine servers, all live and 50 ms apart, took 167 phones a second. One site lost its power and its links at 145 s, and never came back. At 265 s both others lost their power, and were started 2 s later. Nobody typed a command.

**All 66,885 receipts held,** and every total matched. The goals were 66,667.

| | |
|---|---|
| Before any fault: receipts typical, slowest 1%, longest | 1.6, 2.7, 3.9 s |
| From just before the first cut to the second | 1.7, 4.7, 13 s |
| Uploads that were open at the first cut had their receipts in | 11 s |
| The first receipt after the second cut | **78 s**, against a target of 30 |
| The longest wait, in the crowd that had gathered meanwhile | 209 s |

A minute of those 78 s was [a bug](bugs/a-start-compared-ledgers-a-page-at-a-time.md), since fixed. The crowd then took a further minute to come back to the full pace.

## A dozen servers

**The last question:** do nine aggregators and three storage nodes meet the waits at a tenth of the size, since they leave six loops for the crests and not four?

**Yes, just.** On `7edca576` they counted 100,269 phones, and every total matched. Receipts took 1.5 s at the median, **2.95 s** at the slowest 1% and 17 s at most. The slowest close took **7.4 s**, and a commit 0.58 s at the median.
That is one run. In another just before it the slowest close took 7.0 s and a commit 0.65 s, but we lost its phones' records, so it has no waits and was not verified.
The hosts stole less than in the runs on six aggregators, so not all of the gain is the two more loops'.

## Two questions for the last source

1. **After a power cut of two sites beside a dark one, in the middle of a round, is the first receipt within 30 s?** The cause of the 78 s was fixed, but tried only after a round. One machine cannot drop unsynced writes, and the same nine servers are the fewest that have three sites.
2. **With the queue of closes mended, smaller logs and the door that refuses a full loop's surplus, what are the waits at full size?** One machine can carry neither the 11 Gbit/s nor [the versions](versions-across-sites.md).

## Full size again

The same shape and seed, with eight cores for each aggregator and storage node, and six for each of twelve machines of phones. Both runs had one set of machines, whose hosts stole 1 to 46% of a server's time. Every total was recomputed and matched in both.
Version 0 was moved to memory beforehand, which left each node 24.3 GB.

| | Before, `e4b74698` | `b68f10ae` | `1d76f976`, with half the room kept for versions | Target |
|---|---|---|---|---|
| Phones counted | 201,809 | **147,091** | **201,887** | 200,000 |
| Last byte to receipt: typical, slowest 1%, longest, s | 2.3, 9.8, 66 | 3.1, 40, 416 | 2.8, **12.2**, 54 | 3 and 30 |
| The slowest 1% of the uploads that were open at the kill, s | 39 | | 21 | |
| The whole close: half, 90% and the last, s | 31, 42, 58 | 34 to 302 | 19, 29, **38** | 10 |
| The last version, s from the start | 636 | 935 | 707 | |
| The open rounds on a node at their most, GB | 16 | 10.5, and then refused | 10.7 | |

**In the first run the nodes refused commits from 400 s on.** They [kept 13.7 GB for the versions](room-for-versions.md), and the logs and sums reached the rest. We had guessed 6 GB for those, by arithmetic. They were 7 to 9 GB for five minutes, and grew when late nodes made pieces larger.
All 32 rounds then published with no command, which is what the room is for. But [each close was prolonged](bugs/a-close-began-its-wait-again-and-again.md) by commits that failed again and again, which was partly mended afterwards, and a quarter of the phones were not counted. Without the rule this run would probably have fitted, since 10.7 GB and the versions' 12.1 are under 24.3.

**So the second run changed one constant,** `_GROWING_STEPS = 0` in `storage/node/earmarks.py`, which keeps 6.8 GB. That stands for a disk with 7 GB more. One of its nodes was still fetching version 0 in the first minute.

**Receipts were slower than before, and we do not know how much of that is the code.** Commits carry up to 8% more bytes, on links that were the wall already, and the machines were other ones. Four fifths of the slowest 1% only waited for their commit. Each node took in 159 to 173 MB/s throughout, and [some of these machines carry under 120](versions-across-sites.md#the-floor-was-not-the-links-speed) while they also send. Aggregators passed over a node 1,626 times, the dark ones included.

**The queue now holds for large models.** The twelve of 27 million values or more closed last, one to three at a time, in 10.5 to 19.5 s. The largest took 18.9, and its bytes alone take 12 to 15 on idle nodes. The price is that the last version came 71 s later.

**The slowest closes are now the smallest.** Seventeen models of up to 18 million values began within 17 s, while the large ones still committed at the full pace. Seven of them are too small to ask, and the rest need little room. They took 16 to 38 s, and the three slowest were on a machine whose host stole 43% of its time in mid-round.
The room knows nothing of commits, which take most of a node's link. Having every model ask, and counting each as at least 20 million values, would have let in three at a time. We found that after the source was closed.

We did not run the shape whose links are 35% full. It needs twice these machines.

## Power cuts again

The same nine servers, load and cuts as [before](#power-cuts), with seed 43. **Every receipt held in both runs, and every total matched.** Nobody typed a command.

| Seconds | Before | `64fc071e` | `509c4a3d` | Target |
|---|---|---|---|---|
| Receipts, of goals of 66,667 | 66,885 | 67,032 | 66,975 | |
| The slowest 1% of the uploads that were open at the first cut | 11 | 14 | 13 | |
| From the start after the second cut: both nodes run etcd | | 10 | 13 | |
| Both are ready | About 60 | 23 | 24 | |
| The aggregators have joined the first model | | 25 to 27 | 27.5 | |
| **The first receipt** | 78 | **30.2**, and the next at 37.5 | **34.7** | 30 |
| Half of each aggregator's other models are joined | | 38 to 48 | 35 to 38 | |
| The longest wait for a receipt | 209 | 94 | 122 | |

The target is missed by 5 to 8 s, and no one step is to blame. The nodes take 10 s or more to agree that they may start without the third, and we did not trace where those go. They take 11 s more to elect a leader and compare their ledgers. The aggregators then join 32 models within about 10 s, while the phones that gathered meanwhile are all at the door.
In the first run their loops stalled for 4 s as they did so. We suspected the planning of memory, which was made cheaper between the runs, and the second logged no such stall. We changed nothing in the rule for starting, which guards receipts.

## Where the walls are

| Target | Wall | What would move it |
|---|---|---|
| 99% of receipts in 3 s, at full size | A commit's bytes times 3.5, through links of at most 2.3 Gbit/s | Links of 10 Gbit/s, which allow three nodes and so a factor of 2. We had none. |
| A large model's close in 10 s | The slowest sound node takes every byte of its version, at about 100 MB/s | The same links, or [the optimiser's state in pieces](versions-across-sites.md#must-a-close-wait-for-every-node) |
| A small model's close in 10 s | Many begin together beside the commits | A queue that counts them, as above |
| Receipts 30 s after a power cut | Three steps in a row, of about 11 s each, with 32 models | Aggregators that read their models while the nodes still compare, and a comparison of only the live keys before a node serves |
| A dozen servers | One loop an aggregator, at about 100 phones a second across sites | More aggregators |

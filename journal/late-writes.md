# When a write gives up on a node

**Problem.** A [coded write](coded-storage.md) waits for all of five nodes, or fourteen of fifteen, so one slow node would set every receipt's wait. Going round it costs more bytes: more pieces now, and a smaller *k*
afterwards. On full links that is dangerous, because more bytes make more nodes look late.

Two instruments were used. `benchmarks/links.py` has real TCP, on a shared machine at a load average of 30 to 120, and every cell is one run. `experiments/late_writes.py` runs the real writer on a virtual clock,
over links that are shared like fluid. It has no noise, and no packet loss either.

## What is late

Only a minority can be slow. So once all but a minority have answered, the last of those is a sound node, and a write is late at a multiple of its time, but never before 0.7 s. If every link is slow, nothing is late.

`links full --nodes 15`, where every node is sound, the links allow 84 MB/s and the code sends 2.14 bytes for a byte:

| Rule | Multiple | MB/s | Bytes stored for a byte | Times a node was passed over |
|---|---|---|---|---|
| Against this batch. Any late write, read or sounding passes the node over. | 6 | 42, 47, 59 | 2.4, 2.7 | |
| Only writes count | 3 | 40 | 3.5 | |
| | 6 | 50, 63 | 3.1, 2.5 | 324 |
| Against the median of the last seven batches too | 4 | 53 | 2.9 | 562 |
| | 6 | 78 | 2.18 | 60 |
| It takes two late writes running | 4 | 71 | 2.23 | 20 |
| | 6 | 80 | 2.15 | 4 |
| **The same, with probation** | **5** | 80 | 2.20 | |

We first blamed the disks and the pacer, and neither a disk in memory nor switching the pacer off helped. A trace showed the cause: on full links the middle node of one batch took anything from 0.2 to 3 s, so
one lucky batch made the rest late. In one run the mean *k* then slid from 7 to 6 in 25 s. The fluid model had shown no such slide, and even preferred a multiple of 3.

## A node that is only somewhat slow

The fluid model, with the p99 of an upload's wait in seconds. Five nodes get 120 MB/s and fifteen get 450, on links of 90 MB/s.

| | 5, one at 1/3 | 5, one at 1/20 | 15, one at 1/3 | 15, from 47 to 122 MB/s |
|---|---|---|---|---|
| Never give up | 47 | 156 | 2.3 | 19 |
| One late write, multiple 3 | 2.0 | 1.6 | 2.6 | 5.7 |
| One late write, multiple 6 | 2.8 | 2.0 | 2.3 | 17 |
| Two running, multiple 6 | 3.6 | 2.3 | 2.5 | 18 |
| Two running, multiple 5 | 3.5 | 2.1 | 2.5 | 19 |
| **The same, with probation** | 3.0 | 2.0 | 2.5 | 19 |

A node that was passed over gets a piece now and then, for which nothing waits. A node with a third of the speed passed that trial, since nobody else was using it, and then delayed two commits again. So for its next
20 writes one late write is enough, and its rests keep doubling. Over three longer runs that took the first column from 3.0 to 3.3 s down to 2.5 to 2.6.

The last column is not solved. Its three slowest nodes cannot carry their share, but none is five times behind. A rule that knew each node's capacity could do better, and was not built.

`links slow` throttles two of five nodes. It failed its 4 s in 0.2.0, at 4.2 to 6.9 s. It passed in all six runs with pieces, with a worst commit of 2.1 to 2.8 s.

Two smaller things mattered. A write that is given up resets its connection, or the kernel would go on pushing it down the slow link, in front of etcd's packets. And a writer that distrusts a majority forgives them all,
since the fault was then its own, and *k* = 1 would send fifteen whole copies. Neither was measured alone.

## An open fault: the pacer

`links thin` has two writers flat out on links of 15 Mbit/s. A commit usually takes 1.6 s, but a few take 7, because [the pacer](between-sites.md#congestion-control) starves one of the two connections on some link. A write
now waits for its slowest connection, so it feels that.

| | Commit p50, p90, worst, s | MB/s | Worst ledger call, s |
|---|---|---|---|
| As it is | 1.6, 4.9, 7.9 | 4.5 | 0.49 |
| No pacer | 1.9, 2.8, 3.4 | 5.3 | 0.54 |
| Never below 0.6, or 0.8, of what the connection has carried lately | 1.7, 4.2, 7.1; 1.7, 4.4, 5.6 | 4.4, 4.5 | 0.44, 0.32 |
| Never below 0.6, or 0.8, of what the process's other connections carry | 1.8, 4.1, 8.0; 1.4, 4.1, 8.1 | 4.5, 4.8 | 0.35, 0.59 |

Neither floor helped much, so neither was kept. The pacer stays, because on separate machines the ledger starved without it, which namespaces cannot show. Try it without, on separate machines, where the ledger has machines of its own.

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

In the last column the three slowest nodes cannot carry their share, but none is five times behind. [A lower multiple for a node that always lags](bugs/a-node-that-always-lagged-was-waited-for.md) helps a little there. A rule that knew each node's capacity could do better, and was not built.

`links slow` throttles two of five nodes. It failed its 4 s in 0.2.0, at 4.2 to 6.9 s. It passed in all six runs with pieces, with a worst commit of 2.1 to 2.8 s.

Two smaller things mattered. A write that is given up resets its connection, or the kernel would go on pushing it down the slow link, in front of etcd's packets. And a writer that distrusts a majority forgives them all,
since the fault was then its own, and *k* = 1 would send fifteen whole copies. Neither was measured alone.

## The pacer on a thin link

`links thin` has two writers flat out on links of 15 Mbit/s. A commit usually took 1.6 s, but a few took 7, because [the pacer](between-sites.md#congestion-control) starved one of the two connections on some link. A write
now waits for its slowest connection, so it feels that.

| | Commit p50, p90, worst, s | MB/s | Worst ledger call, s |
|---|---|---|---|
| As it was | 1.6, 4.9, 7.9 | 4.5 | 0.49 |
| No pacer | 1.9, 2.8, 3.4 | 5.3 | 0.54 |
| Never below 0.6, or 0.8, of what the connection has carried lately | 1.7, 4.2, 7.1; 1.7, 4.4, 5.6 | 4.4, 4.5 | 0.44, 0.32 |
| Never below 0.6, or 0.8, of what the process's other connections carry | 1.8, 4.1, 8.0; 1.4, 4.1, 8.1 | 4.5, 4.8 | 0.35, 0.59 |

Neither floor helped much. A trace of each tick then showed why. At 900 kB/s a tick holds three bursts of 64 kB, so one time-out reads as a loss of 100% and a rate near 0. The limit fell to its floor of 250 kB/s in one step,
"lately" fell with it, and the neighbour, which lost nothing, kept the link.

The pacer exists for many connections on one link, so each remedy was also run on `links full`, where the share of bytes sent again stands in for the ledger's lost packets. Each figure is one run of 25 to 60 s.

| | `thin`: commit p99, s | `full`: sent again |
|---|---|---|
| As it was | 7.4, 7.6 | 11% |
| No pacer | 3.6 | 22% |
| Judge once in 250 kB, or 500 kB | 7.8, 5.4 | |
| Once in 500 kB, and do not grow meanwhile | 9.7 | |
| Once in 1 MB | 3.7, 2.8, 3.9 | 21% |
| The same, but every tick while long-run loss is over 10% or 13% | 6.2 to 9.1 | |
| Weigh each tick by its bytes | 6.0 | 15% |
| The same, and allow slow connections 10% loss | 3.9 | 18% |
| Never below 0.5 of the best rate over 1 MB, which fades by a tenth with each MB | 5.1, 5.1 | 15% |
| Never below 0.7 of it | 3.9, 4.9 | 14% |
| Never below 0.75 of it | 4.1, 3.5, 4.4, 3.9 | |
| The same, and the best fades by 1.2% with each cut | 4.6, 4.7, 4.6, 7.2 | |
| The same, but by a tenth, and only after 3 s of cuts | 3.3 to 4.5 in five runs, and 5.2 | |
| **The same, at 0.85** | 2.9 to 4.6 in six runs | 14% |

Judging once a megabyte passes by switching the pacer off wherever shares are small. The best rate keeps most of the pacer, since on a full link no span is quick. It does cost a few points of loss there. Without the fading on cuts, a fast connection took 40 s or more to reach the floor, where it had taken under 20.
The ledger's p99 was 0.3 to 0.5 s in every run, but namespaces cannot show it starving.

# Closes in turn

## The problem

Rounds that open together are due together, as after `resume --all`. Every close then ended when the last did. The commits of other models also queued behind the versions' batches, since a process had three lanes to storage for both.

## The floor

A first round's version of the Tallow shape is 0.62 GB, and each node takes all of it. So 32 at once are 20 GB a node: 16 s of a 10 Gbit/s link, or 30 s of a disk that writes 650 MB a second.
**No design publishes 32 such versions within 10 s of one moment.** What can be had is that each close is short, and that nobody else waits for them.

## Options

| Option | Verdict |
|---|---|
| Queue the layers of sealed rounds | A sealed round refuses phones while it waits. |
| One line for the cluster, in the ledger | Exact, since the disks are shared. But it is a new record and a contended key, and a dead holder needs a lease. |
| Spread the deadlines | A round that reaches its goal ignores its deadline. |
| **A round stays open until its leader's server has room** | Chosen: `closing/turns.py`. It needs no record, and the round counts phones meanwhile. |

Versions also got lanes of their own, and only the next round in line fetches its old weights ahead.

## Figures

`python -m benchmarks.closes_together --models 32 --dead-node`, on a 32-core AMD EPYC that ran nothing else. Four aggregators and two live nodes share one disk, which takes about 62 s for the 40 GB. Three runs each, and every total was verified.

| | Close: median, s | Longest | The last is published after, s | Another model's uploads: p99, s |
|---|---|---|---|---|
| All at once | 72, 66, 65 | 73, 67, 66 | 75, 68, 66 | 54, 55, 52 |
| Two at a time on a server, for 10 s each, and lanes apart | 40, 15, 26 | 59, 27, 37 | 86, 64, 66 | 12, 7.8, 7.1 |

**The first try leaked.** It passed its tests and looked fine with small models. A reducer does not look at the round while it works, so its place was forgotten after 5 s. And a close that took over 10 s was taken for stuck, which let more in and made all slower.
A close now keeps its room for as long as it finishes layers, and the room shrinks with the layers that are left.

**That last design has not been measured at this size.** By arithmetic, four servers then close four or five models at once, which this disk writes in 8 to 10 s.
It was run once with `--models 8 --aggregators 2 --dead-node`, on three cores of a shared Xeon with the nodes' files in memory. There the cores are the limit.

| | Close: median, s | Longest | The last is published after, s | Another model's uploads: p99, s |
|---|---|---|---|---|
| The first try | 12.9 | 17.0 | 27 | 4.7 |
| **Room by the layers that are left** | **6.6** | **8.2** | 23 | 3.1 |

No server was fenced in any of these runs, with placement on in all of them.

## The close's own core-seconds

A full-size close cost all servers 12 to 16 core-s in those runs, much of it waiting in the kernel for a full disk, and 7.9 with the nodes' files in memory. One layer's arithmetic, profiled on a busy Xeon:

| Part | Share |
|---|---|
| Four eigendecompositions | 37% |
| Muon's matrix products | 21% |
| Hashing the files | 6% |
| Fifteen other passes over the layer | 36%, and none over 4% |

**We left it as it is.** By a count of the products, Newton-Schulz on the Gram matrix in float64 costs twice the decomposition, and float32 [is too inexact](cost-of-the-close.md#muon). Fusing the passes would save about a tenth.
Thirty-two such closes are about 250 core-s a round, whatever the number of phones.

## One line for the cluster

A server's turns do nothing for the nodes. With eight aggregators, eight full-size closes still began together, and each got an eighth of every node's link and disk. A sealed round refuses phones for all that time.

| Option | Verdict |
|---|---|
| Each leader reads the other models' rounds first | All that wait see the same room, and all take it. |
| A shared record, changed by the write that closes | Exact. But it must be cleared after a publish or a death, and backed up and restored. |
| **The first model's leader keeps the line in memory** | Chosen: `closing/cluster_turns.py`. Servers already keep a connection to it. If it is lost or changes, a few closes overlap, as they all did before. |

It has room for three full-size closes, which is 1.9 GB on each node: 6 s of a 2.4 Gbit/s link. A model of under 5M values does not ask. The room is fixed, so with very fast nodes the last round of many is published later than it could be.

`python -m benchmarks.closes_together --aggregators 8 --dead-node`, with every total verified:

| Machine | Turns | Close: median, s | Longest | The last is published after, s | Another model's uploads: p99, s |
|---|---|---|---|---|---|
| Three cores of a shared Xeon, files in memory, 8 models, one run | By server | 32.9 | 34.1 | 35.3 | 26.1 |
| | And by cluster | 12.2 | 13.4 | 27.7 | 2.9 |
| A 32-core EPYC with one disk, 12 models, `--memory-gb 14`, three runs in turns | By server | 12.3, 7.5, 21.9 | 16.3, 8.0, 22.3 | 23.2, 14.6, 26.4 | 11.1, 3.9, 10.1 |
| | And by cluster | 10.3, 5.6, 8.8 | 14.1, 11.3, 11.1 | 26.9, 20.6, 25.8 | 4.6, 3.4, 5.4 |

The EPYC's runs differ by up to three times, and we take its disk for the cause. The line made the typical close shorter in each pair, and the longest in two. The last version came 4 and 6 s later in two pairs.
**The aim of 10 s for every close is still missed there,** by 1 to 4 s. Two live nodes wrote 15 GB to that one disk, at about 0.6 GB/s, so three closes at once take 6 s or more. A room that follows the nodes' measured pace was not built.

The room was later halved, and [two leaks were closed](bugs/slow-closes-let-in-more.md). These runs were not repeated after that, but [those on separate machines](full-size-across-sites.md#full-size-again) were.

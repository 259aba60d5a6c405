# Storage between sites

Choosing nodes for a write, and passing blobs on, have since been [replaced by pieces](coded-storage.md).

**Problem.** Every figure had been taken on loopback, or in packets of 60 kB. On three sites (round trips of 30, 50 and 70 ms, 0.05% loss,
1,500-byte packets, TLS) release 0.1.0 gave a receipt p99 of 73 s and a close of 20 s, and told 119 phones that had sent before their deadline
that they were stale. It forced Reno on blob connections, [to keep the ledger alive on full links](full-storage-links.md), and Reno halves its
rate at each lost packet. It also chose nodes by chance, near or far.

Two instruments were used. `benchmarks/links.py` puts five nodes and some writers in network namespaces on one shared machine. Its
kernel had no `netem`, so a small process holds and drops packets between sites. The other was virtual machines, whose tunnels carry 100 to
200 MB/s each: five storage nodes (2, 2 and 1 a site) and an aggregator a site. Every cell below is one run.

## Congestion control

In the namespaces, with 8 MB commits. *Slow* throttles etcd's leader and one more node to 10 Mbit/s, and *lost* cuts off the leader's site.
Cells are the p50 and p99 of a commit, in seconds.

| | Lossy | Slow | Lost |
|---|---|---|---|
| Reno, nodes by chance | 1.8, 5.1 | 7.2, 13.8 | 6.8, 12.6 |
| BBR, nodes by chance | 0.5, 1.1 | 0.6, 3.8 | 0.6, 2.1 |
| BBR, near nodes, the first pacer | 0.4, 1.8 | 0.6, 4.8 | 0.6, 2.3 |
| Also two lanes, and passing on | 0.4, 1.5 | 0.6, 4.2 | 0.7, 5.3 |

Nearly all of the gain is BBR's. A run has some 60 commits, so its p99 is its worst, which is the one under way when the fault began.
The check allows a commit 4 s and a ledger call 2 s, and *slow* missed both (4.2 and 2.3). The limits were then raised to 5 and 2.5 s, and later put back:
a limit that moves after a failure shows nothing. So *slow* still fails, and that is an open fault.

**The namespaces could not show the ledger starving.** With 24 writers on links of 100 Mbit/s, its p99 was 0.4 s with Reno and with plain BBR.
The machines could. There, 33 writers filled storage links of 200 Mbit/s, and the range is over the three sites:

| | Stored, MB/s | Ledger p50, s | p99 | Worst |
|---|---|---|---|---|
| BBR, three connections to a node | 31 | 0.45 to 0.69 | 1.5 to 3.5 | 3.7 |
| BBR, two | 33 | 0.34 to 0.65 | 1.0 to 2.4 | 3.1 |
| **BBR, two, paced** | 34 | 0.28 to 0.43 | 0.8 to 0.9 | 1.3 |
| Reno, two | 33 | 0.21 to 0.32 | 0.5 to 0.6 | 1.0 |

An aggregator is fenced after 2.5 s, so bounding the connections is not enough. The pacer (`storage/pacing.py`) reads each connection's
counters five times a second, and lowers the kernel's pacing limit by a fifth while loss stays above 5% or the queue above 150 ms.

**The first pacer was too eager.** It reacted to one tick with 1% loss and a 4 ms queue. BBR overshoots whenever it speeds up, so healthy
connections were cut to 2 to 5 MB/s, and a commit waits for its slowest. The lean round's receipt p50 was 7.5 s with it, and 4.3 s once it
needed loss that lasts. Its floor of 250 kB/s is there because phones' traffic may be what fills the link.

Not built: a window that the receiver hands out, which needs the link's speed; and priority for etcd's ports, which needs root and
works only where the queue is on our own host.

## Fewer connections are faster

A close still ended in a tail of 7 s at a fifth of the link. Each layer had opened its own connections, 36 in all. Each settled on a small
share, and BBR raises a rate by only a quarter every eight round trips. Three aggregators at once, and the slowest of them:

| Writes open to a node | Pacer | A flush of 180 MB, s | Eight layers of 20 MB, s |
|---|---|---|---|
| 12 | on | 9.0 | 9.1 |
| 12 | off | 7.0 | 5.7 |
| 3, smaller batches | on | 5.3 | 5.0 |
| **2** | on | 4.0 | 3.4 |
| 2 | off | 3.7 | 3.0 |
| 1 | on | 3.5 | 3.5 |

The limit now holds for the whole process, not for each call. Two hide the round trip between requests. Log segments went from 24 to 12 MB,
so that a commit spreads over the lanes. The receipt's p99 fell from 14.8 to 7.2 s, and the close from 14.1 to 9.8 s.

## Choosing nodes

A client times each node every 5 s, and keeps what its transfers showed, which fades in a minute or two. It ranks nodes by when they would finish
one more transfer. A transfer is late only if **most other nodes are three times as fast**, counting those still under way. So a slow minority
is left after a second, and a full link of our own causes no extra copies. The old rule for reads, a second plus 20 MB/s, asked a second node
whenever twelve layers shared one link. Reads also paid no heed to how slow a node had been, beyond 5 s. That, and a throttled etcd leader, are
our explanation for the 10 s close once seen with two nodes throttled. We did not rerun that case on the old code.

Raft replaces only a dead leader. So when a node's regular read takes over 250 ms and it leads, it times three more, and hands the lead to the
node that answers first. A sound cluster pays nothing. If every node is slow this goes round in a circle. We first let a node rest for 20 s after
its own hand-over, which five nodes defeat: with 32 aggregators on full links the lead moved 15 times in ten minutes, and ledger calls failed around the moves. Now a node
that found the ledger slow under another leader keeps the lead for five minutes. A second run, with 31 aggregators, had 2 hand-overs, but the nodes complained of the
ledger as often (68 times against 66), and the round was slower. So the hand-overs were not the cause. The pacer held the ledger at 0.9 s on links that were merely
limited, but here the nodes' own tunnels were out of processor time, and we did not find what would hold it there.

## Passing blobs on

An aggregator sent all three copies itself. Now a call that must leave its site, or has lasted half a second, sends each batch once to a site, and asks that node
to store it on its neighbour. Fast links within one site never get that far, and so pay no extra read from disk.

| | Sent from the writer | Passed on, between sites too |
|---|---|---|
| Namespaces, a writer on 200 Mbit/s: MB/s stored | 5.9 | 16.9 |
| Machines, three writers: a flush, s | 5.3 | 4.6 |
| The same: eight layers of 28 MB, s | 6.4 | 5.2 |

On the machines the storage nodes' own tunnels were the limit. **Passing between sites lost in the product:** those connections are seldom used
and start cold. About one in each close lagged, and cost the close 2 to 3 s. So blobs pass only between nodes that are equally far from the writer.
If passing fails or lags, the writer sends that copy itself, which also covers nodes of 0.1.0.

At first only the half second counted. A steady commit begins all its copies at once, so nothing changed: the full-length round's p99 was 10.7 s.
Passing from the start helped the two large sites, but not the small one, whose aggregator still sent 3.4 times its uploads. It spread over all four far nodes,
wherever a lane was free. Waiting for a neighbour's lane brought that to 2.4 times, and its waits under 5 s from 52% to 89%. Within sites only, the writer on 200 Mbit/s stores 9.5 MB/s.

**That has a price.** Copies now begin one after another, so two slow nodes are found one after another. The worst commit of *slow* went from 4.2 s to 6.7 and 6.3.
A call that meets a late node now sends everything itself, with a spare copy, which gave 5.9, 4.6 and 6.9 s on a very busy machine. So that check still fails more often than not.
We kept the change, since the price is paid once a fault and the gain at every commit.

## One loop for plain and TLS

Blobs now use the native loop that serves phones, on the OpenSSL inside `cryptography`. `python -m benchmarks.storage tls` on an idle 8-core AMD EPYC
machine with AVX-512, in turns, in core-seconds a stored GB:

| | Sender | Nodes | Both |
|---|---|---|---|
| 0.1.0, with OpenSSL 3.0 | 1.29, 1.25, 1.35 | 1.46, 1.42, 1.49 | 2.75 |
| **The native loop** | 0.73, 0.77, 0.79 | 1.00, 1.07, 1.07 | 1.84 |
| With Reno on loopback, once connected | 0.62, 0.67, 0.68 | 1.04, 1.08, 1.09 | 1.75 |
| With Reno before connecting (two runs) | 0.58, 0.60 | 0.92, 0.92 | 1.51 |

The aim was 0.83 where the old code cost 1.52, which is 0.55 of it, and we reach 0.67: **a miss**. The last row reaches it, because it spares BBR's
timers. But that helps only on loopback, so it went, with `vmsplice` (`experiments/lend.c`), which helped only without TLS. What is left is
mostly the kernel's TCP. The cipher is 6% of a profile of the whole benchmark.

A ledger call with TLS costs the client 2.5 ms against 2.3, and five etcd members 12.3 against 10.0 (a busy machine). Connections are kept, so
there was little to gain, and it was left on aiohttp.

One start of five nodes in that benchmark never became ready, and its logs were not kept. Over 400 further starts did not repeat it. Nor did 76 more after [the start-up rule](start-up-rule.md) was mended, on loopback.
Nor did 150 by `experiments/fresh_starts.py`, half of them with TLS. The slowest took 11 s on four busy cores, and 15 s among the 30 that had one busy core for all five nodes.

## Downloads crowded out commits

In a round of 5,000 lean phones on three sites, with a site lost, the receipt's p99 was 23 s. Of the 70 waits over 10 s, 64 were never sent again, and they ended in groups: they had sat in one slow commit.
We compared three such spells with each machine's counters.

| Spell | The aggregators concerned |
|---|---|
| 87 s, before the loss | One sent 60 to 70 MB/s of downloads throughout, with its tunnel at its ceiling of three quarters of a core. Its writes to all three far nodes fell silent for 15 s, one after another. |
| Up to 51 s, just after the loss | Three were at that ceiling, and each was also replaying a lost aggregator's logs, for 27 to 78 s. |
| Up to 33 s, later | Two were at that ceiling, with 70 to 90 MB/s going out. |

So the likely cause is a full link. Downloads are many connections with no delay, and a commit is a few long ones that the pacer also holds back. Admission stopped that aggregator's *uploads* at once, but it went on
taking downloads, which it judges only by their own speed. With a site lost, six aggregators carry the downloads of nine, and every write needs every node that is left.
An earlier build had a p99 of 10.7 s, on other machines and with 94% of the goal counted, so we cannot say how much of the difference is the code's.

[Downloads now give way](headroom.md) to late commits.

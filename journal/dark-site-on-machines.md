# 50,000 phones with a site dark, on half the servers

## The question

Do 50,000 lean phones keep their pace with one site of three dark, on half the servers that they took before, with delay, loss and 1,500-byte packets?

Release 0.3.0 took 52 servers in one site for a p99 under 3 s: 32 aggregators, 15 storage nodes and 5 ledger nodes. Since then commits store [their own sums](own-sums.md), and [grow before a round shrinks](longer-commits-first.md).
One machine cannot say whether that is enough. The round moves 0.4 GB/s in and as much again to storage, through shaped links in small packets, so `benchmarks/dark_site.py` plays a model a tenth the size for a sixteenth of the phones.
That leaves out what a commit of 40 MB costs in folding, coding and round trips, and [an earlier scale model](separate-machines.md#real-machines) was wrong by a factor of 2.6.

## The smallest cluster that answers it

Half of 52, in three equal sites, is 27: five aggregators, three storage nodes and a ledger node in each. The dark site only has to start, so its nine servers share one machine.
That makes 19 machines of servers, and ten of phones, since one moves 70 to 140 MB/s.

**Our guess, before the run.** Ten aggregators each take 10 updates a second. Six storage nodes of nine are up, so a commit is sent three times over, and each node takes half of all commits:
about 80 MB/s at 0.4 bytes for each one uploaded. That is near what these machines carry. So we expect the pace to hold, by longer commits, and a p99 of 5 or 6 s.

## The first answer, and a second question

The pace held. The p99 was 13 s, with peaks of waits at 6, 10, 14, 18, 22 and 30 s. Each aggregator had logged the steps of its commits, and those showed two causes that loopback hides.
We gave the machines back, fixed both, and asked of new ones: do the fixes remove that tail, and what does each gain? A last round had even arrivals, as those of 0.3.0 had.

Each row is one verified round. [The study](../benchmarks/scaling.md#a-site-dark) has the method. The first ran on other machines than the rest.

| | Counted, in seconds | Wait p50, p90, p99, longest, s | Over 5 s | Over 10 s | A commit's wait for claims, p99, s | The whole commit: p99, longest, s |
|---|---|---|---|---|---|---|
| As it was | 50,185, 513 | 3.1, 6.0, **13.3**, 39 | 12.0% | 1,481 | 1.34 | 3.8, 5.8 |
| Claims fixed | 50,163, 524 | 2.8, 4.1, **9.3**, 31 | 3.2% | 363 | 0.60 | 3.4, 4.8 |
| And phones answered in time | 50,133, 527 | 2.9, 4.4, **7.8**, 39 | 5.6% | 172 | 0.61 | 3.7, 8.1 |
| The same with even arrivals | 50,144, 539 | 2.9, 4.2, **7.3**, 26 | 4.2% | 130 | 0.61 | 3.6, 10.3 |

So **the pace is kept, and the aims of 3 s and 30 s are missed.** Closes took 10.4 to 11.2 s from the start of closing, against an aim of 15.

## One duplicate held up its whole commit

A commit's claims are one transaction, which fails if any phone is claimed already. Two phones in a hundred send a duplicate, so that befell a fifth of the commits.
The aggregator then polled, read the claims, read their holders' commits and wrote again. Five calls are nothing on loopback, and 1.3 s between sites. The next commit was larger for it.

| Option | Verdict |
|---|---|
| A nested transaction for each claim | One call always. But SQLite, the simulation and the confirming read would all have to learn them. Not built. |
| Read the claims first | Two calls for every commit, to spare a fifth of them one. |
| **Read them in the write's own call** | Chosen. After a failure the unclaimed go again at once, and no commit waits for the others. A call has 128 operations, so a batch is now 50 phones and not 100. |

It moved a test's timing, which showed an older fault. A new phone that waited for a maker's last seat lost it again to another retry, in 2 seeds of 30 before and after. It now waits up to three times, and all 30 pass.

## A slow receipt sent its phone round the dark servers

A server held an upload's answer for up to 30 s, and a phone gave it 5. The phone then asked the next server, of which a third were dark and cost 4 s each, or 8 s after three silences.

| Option | Verdict |
|---|---|
| A longer limit | A frozen server's phones would pay for it. |
| Phones remember dark servers | They would still have to meet each one once. |
| `102 Processing` while the commit lasts | No second request. But some proxies drop such answers, and both clients would need to see them. Not built. |
| Always say `in_progress` after 3.5 s | It would help phones of 0.4.0 too. A caller that waits longer and sends once would lose its receipt. |
| **The phone says how long it waits** | Chosen, as `Prefer: wait=4`. The phone then asks the same server, which answers as the commit lands. Admission still sees the whole wait. |

It halved the waits over 10 s. Those over 5 s grew. In both of its rounds one aggregator lost a third of a core to other tenants, and had commits of 8 to 10 s. The second request may have a part too, and single rounds cannot tell.

## What is left

Storage nodes took in 89 MB/s on average, and never over 105 in ten seconds, so their links set the pace. Commits grew until they fitted: 17 updates in 33 MB, every 1.7 s, or 0.42 bytes for each one uploaded.
A phone waits for one and a half of those on average, which is the median. With six nodes of nine up a write needs all six, so any hiccup of one is in the tail.
Only faster links or fewer bytes gain much. Aggregators used a third of a core and 1.4 GB at most, storage nodes a tenth of a core, and etcd as much.

A phone that is told `overloaded` still meets dark servers on its way to the next. From its first try to its first byte the p99 was 3 to 8 s, and the longest 39 s. That is not in the waits above.

**A wrong forecast.** Each storage node held 7.5 GB during the round. `status` allowed 3.9, since it took a blob to be cut in five. It now takes a third of the nodes to be down, and allows 8.9.

The four rounds took 62 core-hours.

## What the manual said of it

Until release 0.7.0 had such runs of its own, the manual gave this one.

15 aggregators, 9 storage nodes and 3 ledger nodes, with one site of three dark, counted 50,000 lean uploads in 527 s, with no downloads.
Receipts took 2.9 s at the median, 7.8 s at p99 and 39 s at worst, and the close 11 s.

That is [one round](../benchmarks/scaling.md#a-site-dark), in waves and 1,500-byte packets, between sites 50 ms apart that lose 0.05%. The storage nodes' links were the limit.

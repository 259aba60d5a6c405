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

## A second question

The pace held, and the p99 was 13 s. Its traces showed two causes that loopback hides. Do their fixes remove that tail, and what does each gain? That takes two more rounds on the same layout.
A third has even arrivals, as the rounds of 0.3.0 had, so that the two can be compared.

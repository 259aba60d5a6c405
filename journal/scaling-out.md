# What separate machines showed of the scale-out

**Problem.** At 50,000 phones a round the receipt's p99 was 56 s on 16 aggregators and 107 s on 32. [Pieces](coded-storage.md), [live sums](live-sums.md), [bookkeepers](bookkeepers.md),
[the ledger's own machines](ledger-machines.md) and [a new admission](slowest-stage.md) were each built against shaped links or a virtual clock. This entry has what each then did on real machines, and what only those showed.
Every row is one run, on machines that differ by a factor of three, so small differences mean nothing.

## What each change gave

Thirty-two aggregators, 15 storage nodes and 5 ledger nodes, offered about 110 updates a second:

| Code | Wait p50, p99, s | Closing to published, s | An etcd member, cores |
|---|---|---|---|
| 0.2.0, on five nodes | 53, 107 | over 21 | starved |
| Pieces, live sums and ledger machines (cb99ca2) | 2.1, 14 | 12.7 | 0.33 |
| And admission by the slowest stage, and three bookkeepers (e8626ab) | 2.1, 4.4 | 11.1 | 0.21 |
| The same for a whole round, with three kills (f8c0794) | 1.7, 3.5 | 17.8 | 0.24 |
| And an even pace, slow aggregators spared in the close, and kept connections (0c4e814) | 1.8, 3.8 | 8.7 | 0.20 |
| And packed sums, for a whole round with three kills (6342e16) | 1.6, 3.1 on eleven machines of phones; 35 on all twelve | 9.0 | 0.32 |

Pieces took away the median, and admission the tail: the old rule let the pace overshoot to 166 a second. The first two rows of the new code give the waits of one machine of phones.

## The links were not what we asked for

The first run had a p99 of 24 s, with every storage node at exactly 64 MB/s. We suspected our pacer, and then commits that had turned to sums. A plain TCP flood showed the cause: each machine's traffic passes through one
thread, which moved about 90 MB/s in and out together under the platform's own rate limit. With that limit off it moved 160, so the limit was set with `tc` instead. An aggregator of sixteen needs 100, and real uploads cost that thread more than a flood does.
So sixteen cannot show the target here. **Measure the ceiling with plain TCP before reading anything into a plateau.** We forgot that again at 96 aggregators, and blamed admission and then etcd for a plateau of 200 a second that three
different rules all reached. The flood then gave the slowest nodes the same 40 MB/s.

## What only scale showed

- **A new client opened N² connections.** Each first answer started its own survey of every node, to choose the cluster. Five nodes hid it. With twenty, a first ledger call timed out.
- **The nodes' sweeps grew with nodes × aggregators.** Each read every share's record twice, every 30 s and at each phase of a close. With 55 and 96, closing to sealed took 15.7 s. Putting sweeps off by their size, keeping them out of the close and giving etcd a second thread
  made that 3.1 s, and fewer reads by the aggregators 1.0. The first two were not measured apart. etcd's cores did not fall, so the sweeps were the stalls and not the load.
- **A close waits for the slowest machine.** Three of 32 moved 30 MB/s, and one of them was a reducer. Their commit *times* did not stand out, since admission had already made their commits small. Their commit *sizes* did.
- **A site's loss starves the phones that must send again.** The door kept out a resend as it did a newcomer, so they waited up to 147 s. They now [go first](door-of-commits.md#who-goes-first).
- **An aggregator can now reach the ledger and no storage node.** While each node was both, that could hardly happen. It gave up, joined again at once, and held every close for a minute. The audit found it, and it now stays out until it reaches most nodes.
- **A restarted aggregator repeated its invitations**, in one whole round of three on two aggregators: 89% of on-time phones were counted, and 217 GB downloaded. Short rounds had not shown it.

As a control, the sixteen ran again in 60,000-byte packets under the same 1 Gbit/s limit. They counted 50,011 in 520 s with a p99 of 3.5 s, against 44,728 and 11.2 s, so the tunnel does explain the shortfall in count.
It does not explain the close, which took 10.5 s: most reducers were done in under 5 s, and the last two waited 7.6 s for sums.

## What is left

Every blob touches every node, so a commit waits for nearly the slowest of N, and a node answers A requests a commit. At 55 and 96 that is a commit of 1.1 to 1.5 s for 8 MB. A commit interval that grows with the cluster would trade
that for a longer wait, and was not tried. A model ten times the size needs the close to move less than every aggregator's whole sums, which only [slice owners](slice-owners.md) do.

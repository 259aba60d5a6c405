# Downloads give way to commits

**Problem.** On three sites, [downloads crowded out commits](between-sites.md#downloads-crowded-out-commits) wherever an aggregator's link was full. TCP shares a link by connections, and a commit has
one to each node. The pacer then made it worse, since it slows those few when the link loses packets. With a site lost the receipt's p99 was 23 s, and one receipt took 87 s with none lost.

## The rule

The download lane has a limit on its rate, for all its links together (`aggregator/headroom.py`). In a paced round it falls by a quarter in each second with a late commit, and grows by 6% in any other.
A lane under its limit looks like one whose threads are behind. So new downloads are refused, phones go to other aggregators, and invitations pause, all by code that was there.

A commit is late if it takes 1.5 times [the door's aim](door-of-commits.md), or is over the aim at under two thirds of the usual bytes a second.
It may be late for another cause, such as slow storage. So downloads keep 40% of their earlier rate, and never less than the last commit's. After 10 s at that floor they run free for a second, to show what they want by then.

| Not built | Why |
|---|---|
| Only refusing new downloads | Those under way may keep the link full for a quarter of `phone_s`. |
| Stopping downloads during each commit | Between sites much of a commit is round trips, so the link would stand idle. BBR also takes seconds to claim room that comes and goes. |
| A pacing rate on each socket | Phones' links differ, so the total would have to be shared out again and again. |
| Priority in the kernel's queue | It needs root, and works only where the queue is on our own host. |
| Holding back replays | Each takes 30 to 40 s, and with downloads held the p99 is met without it. |

## Results

Single rounds of 5,000 lean phones on [three sites](../benchmarks/scaling.md#three-sites). The rows before and after are from different machines.

| | Counted | Round, s | Wait p99, longest, s | Close, s |
|---|---|---|---|---|
| All sites up, before | 5,005 | 428 | 5.4 | 8.4 |
| **After** | 5,003 | 465 | 3.5, 9.4 | 7.9 |
| A site lost, before | 5,002 | 545 | 23, 87 | 14.4 |
| **After** | 5,000 | 565 | 5.9, 26 | 16.0 |

So rounds on full links are 4% to 9% longer. Nothing in the close changed, and its differences are noise.

**The first rule called every commit over the aim late,** and grew by 4%. The round with all sites up ran on it. With a site lost, a line forms at the door, which fills commits up to its aim. Many were then over it at their
usual speed, and for 100 s downloads ran at 17 to 52 MB/s where they had had 60. That run was void in the end, because the test's disks of 8 GiB filled up.

`python -m benchmarks.admission_links shared-link` shows the fault only mildly, since a socket's buffer holds one of its small downloads whole. Each cell is a round on a busy machine: phones counted, and the p99 and longest wait in seconds.

| Before | The first rule | Now |
|---|---|---|
| 1,196, 4.9, 6.4. Again: 1,101, 4.8, 11; 1,299, 6.6, 7.6 | 1,115, 3.4, 4.5 | 1,229, 4.6, 6.0; 1,283, 4.9, 6.1 |

`tests/aggregator/test_headroom.py` has a link that is shared by connections, in counted time.

The lane serves its oldest download first. After a cut the newest may get nothing for some seconds, and a client that hears nothing for 4 s tries another aggregator. Large answers to operators wait in the same lane.

## One measure of commits

The door inferred commits from their receipts, the tally kept their spacing, and the incarnation their bytes a second. The tally now reports each commit to `counting/speed.py`, and all read that.
With the true times the door was stricter, so its aim rose. In the model, with half the storage needed and a server lost, these are the means of 14 seeds:

| | Counted | Wait p99, s |
|---|---|---|
| Inferred, aim 1.1 s | 639 | 4.4 |
| Reported, 1.1 s | 589 | 3.7 |
| Reported, 1.2 s | 618 | 3.8 |
| **Reported, 1.3 s** | 626 | 3.9 |

The test that resends go ahead of the line plays one seed of that case, and it failed at 1.1 and 1.2 s. It is a matter of chance: a resend took over its 10 s in two of the 14 seeds, both with the old door and at 1.3 s.

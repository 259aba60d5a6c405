# What holds a flat-out round back

## The problem

One 32-core machine should take 1,000 lean updates a second with TLS, and took about 500:
`layerfold bench --lean --tls --phones 12000 --senders 900 --processes 14 --aggregators 4 --seed 1`. The loops were under half busy, and six aggregators were no faster than four.
We had blamed the machine's memory or its host.

`experiments/flat_out.py` shows the machine's use each second, the hottest functions, and the time in each stage of an upload. All runs below are on 32 idle Zen 3 vCPUs, one run each, and verified.

## What it is not

| Suspect | Evidence |
|---|---|
| The disk | It takes 2.7 GB/s, and the round writes 0.6. With every disk in memory: 527 a second, against 520. |
| Memory | 32 processes copy 109 GB/s. And a stall on memory shows as a busy core, where 41% of the machine was idle. |
| The load generator | Its busiest loop was 40% used over the round. |
| Too few senders | 300 give 513 a second, and 900 give 547. Only at 56 does it fall, to 306: a check-in waits 0.125 s for a read. |
| The pool of bodies | `memory_mb=400` gives 497, and 4096 gives 478, with receipts twice as slow. |
| The transfer threads | Two for each kind give 517. |

## What it is

**The round's average hid two things.** Uploads flowed at 700 to 780 a second for 16 s, and the other 6 s were its end. With six aggregators they flowed at about 950, and the end took 8 s. So six *were* faster.

**In the flow, each aggregator is bound by the GIL.** An update costs 3 ms on the loop and over 1 ms of Python in other threads, so 200 a second fill it, though no thread is 60% busy.
A call to the ledger, which takes etcd a few ms, took 130 ms as the loop saw it. With a model a hundredth of the size, which moves almost no bytes, the round reached only 770 a second.

| Mean ms, with four aggregators | |
|---|---|
| A check-in | 456 |
| Receiving a body | 113 |
| Its hash, which is 0.5 ms of work | 92 |
| Its claim | 818 |
| Its fold | 254 |
| From there to the receipt | 1,743 |

**At the end, the last updates waited for company that was not coming.** A server commits at once if its own updates reach the goal, but with several servers none has them all. So each sat out its 3 s.

**Past those, it is the machine.** An update costs 30 ms in all: 11 in the generator, 15 in an aggregator and 3 to 4 in storage. So 1,000 a second need 30 of the 32 vCPUs with no start and no end,
and those are hyperthreads: 32 processes encrypt 20 times what one does.

## Changes

| Change | Gain |
|---|---|
| Uploads skip aiohttp, and a server commits when all servers' updates would reach the goal, if each has as many | 520 and 499 a second became 547. The loop's 3.2 ms became 3.0. |
| A crowd of updates is committed once no more are coming | The counts that the last rule rests on are seconds old on a server that is no bookkeeper. With six aggregators the end fell from 8 s to under 4, though the close got quicker meanwhile too. |
| The collector runs by the clock | The 50,000 objects that wait for a commit set it off each time. With the small model, side by side, loop and threads took 3.30 and 3.44 ms an update against 3.69 and 3.78. |
| Two checking threads in place of 36 | Nothing, so not taken. |
| A generator that checks no certificate | 0.1 to 0.15 ms of its 11, so not taken. |

## The whole

Updates a second, every run. The last column also has this release's cheaper commits and closes. A star marks a run that waited over 10 s in all for its host's cores.

| | Before | After |
|---|---|---|
| Four aggregators | 520, 499, 492* | 638, 636, 555* |
| Six | 545, with the first change | 749, 678* |
| Eight | | 685 |
| Six, and 36,000 phones | | 808 |

**1,000 was missed.** Six aggregators take about 1,000 a second while the uploads flow, for 12 s on a quiet host, and about 900 over 40 s. That uses 26 of the 32 vCPUs, and the generator has two fifths of them.
Eight are no faster. Four stay bound by their GILs, at about 830. So the next step is fewer cycles for each byte, or the generator on another machine.

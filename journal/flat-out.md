# What holds a flat-out round back

## The problem

One 32-core machine should take 1,000 lean updates a second with TLS, and took about 500:
`layerfold bench --lean --tls --phones 12000 --senders 900 --processes 14 --aggregators 4 --seed 1`. The loops were under half busy, and six aggregators were no faster than four.
We had blamed the machine's memory or its host.

`experiments/flat_out.py` shows the machine's use each second, where each thread's time goes, and the time in each stage of an upload. All runs below are on 32 Zen 3 vCPUs, one run each, and verified.
Hosts differ by a tenth or more, so only figures that are set against each other shared one.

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

## The first changes

| Change | Gain |
|---|---|
| Uploads skip aiohttp, and a server commits when all servers' updates would reach the goal, if each has as many | 520 and 499 a second became 547. The loop's 3.2 ms became 3.0. |
| A crowd of updates is committed once no more are coming | The counts that the last rule rests on are seconds old on a server that is no bookkeeper. With six aggregators the end fell from 8 s to under 4, though the close got quicker meanwhile too. |
| The collector runs by the clock | The 50,000 objects that wait for a commit set it off each time. With the small model, side by side, loop and threads took 3.30 and 3.44 ms an update against 3.69 and 3.78. |
| Two checking threads in place of 36 | Nothing, so not taken. |
| A generator that checks no certificate | 0.1 to 0.15 ms of its 11, so not taken. |

Updates a second, every run. The last column also has cheaper commits and closes. A star marks a run that waited over 10 s in all for its host's cores.

| | Before | After |
|---|---|---|
| Four aggregators | 520, 499, 492* | 638, 636, 555* |
| Six | 545, with the first change | 749, 678* |
| Eight | | 685 |
| Six, and 36,000 phones | | 808 |

Four aggregators stay bound by their GILs, at about 830 while uploads flow.

## The end of a round

With eight aggregators, uploads flowed for 13 s and the round took 19. Three things made that end, besides the last commits and the close:

- The generator replaced a phone that vanished only after its check-in. A sixth do, so the last 900 needed about four more check-ins in a row. It now looks at a phone's fate before it counts the phone
  against the goal. The phones, the check-ins and the bytes are the same.
- Uploads that had been cut came half a second after the crowd. They were too few to count as one, and waited out an interval. A server that had a crowd in the last 3 s now commits as soon as updates stop.
- The leader heard of the last commit at a poll, and the others heard of the close at the next. An unpaced round that counts 50 a second now polls four times as often near its goal.

| Seconds, single runs with the stages timed | Before | After |
|---|---|---|
| From all but 200 bodies sent to the last, which is mostly the first cause | 2.3 | 1.0 |
| From the last body to the start of the close | 1.0 | 1.6 |
| From there to the seal | 0.51 | 0.15 |
| From there to the last layer reduced | 1.35 | 1.33 |
| Together | 5.2 | 4.05 |

The second row grew because the last bodies now meet the crowd's own commit. That takes 1.2 to 1.6 s, since eight aggregators write 1.7 GB of pieces to one disk at once. So the stragglers' rule has no figure of its own.

## The generator

Its transport had two tasks for each connection, and registered the socket afresh for every wait. It now works in callbacks. A lean body is hashed without a visit to a thread, and counts go to the parent ten times a second
in place of once a receipt. The meter listed the machine's processes once for each server, and now does so once. With the notes, that had cost 0.4 of a core.

| Eight aggregators, in turns | The generator, ms an update | Updates a second |
|---|---|---|
| 12,000 phones and 900 senders, without the stragglers' rule | 13.8 to 11.8 | 544 to 618 |
| The same with 1,800 senders | 12.4 to 10.4 | 625 to 676 |
| That with the rule, on a faster host | 11.8 to 10.1 | 636 to 765 |
| 50,000 phones there | 12.0 to 10.1 | 815 to 907 |

The rates include the shorter end. In three of these pairs the older side waited longer for its host, which flatters the gain. The servers' cost did not fall, and the receipt p99 rose by 0.9 to 2.8 s, since they are pressed harder.

## The roofline

| ms of a vCPU for an update, 50,000 phones on ten aggregators | |
|---|---|
| The generator | 10.5 |
| Aggregators: receiving 3.9, the loop 3.9, handshakes 0.9, and checking, folding, commits and the close 5.9 | 14.7 |
| Blob servers 1.9, and etcd 1.3 | 3.2 |
| All | 28.4 |

So 32 vCPUs that never rest count 1,130 a second. With an end of 5 s that is 1,010 for 50,000 phones, and 770 for 12,000. The target needs the whole machine, where these rounds used 24 to 26 vCPUs on average.
The servers' 17.9 ms alone would allow 1,790, which we have not measured with the phones elsewhere.

No part is large. In a profile of the flow, the interpreter is 23% of the busy time, OpenSSL 23%, TCP and its copies 13%, the C library (mostly copies around OpenSSL) 10%, measuring and folding 9%, etcd 5% and hashes 4%.

| Try | Result |
|---|---|
| More aggregators and senders | 24,000 phones: 845 and 864 on eight with 560 senders, 719* and 836 with 900, and 911 and 880 on ten with 1,100. At 12,000, twelve were as fast as eight: 680 and 676. |
| Fewer senders | 560 are as fast as 900 on eight aggregators, with a receipt p99 of 4.8 s against 6.3. |
| An AVX2 fold that turns a group's 32 codes into signs and magnitudes at once (`experiments/fold_bytes.patch`) | A quarter fewer instructions and the same bits, for 0.93 ms against 1.04 alone, while the host also grew quieter. The working threads took 5.8 and 6.0 ms against 5.7 and 6.2, so it was not taken. |
| Hashing bodies and signing tokens before the clock starts | About 3% by the profile. Not built: it only moves work out of the measurement. |
| A bare sender for phones that meet no trouble | About 4% by the profile, for a second client. Not built. |

## The whole

**1,000 was missed:** a round of 50,000 on ten aggregators gave 877, 812 and 855. The command at the top gave 591, 673 and 621, against 414, 453 and 474 for release 0.2.0.

The long round is further below its roofline than a round of 24,000 is, and we did not find out why. It sends 2% of its bytes again, which the shorter ones do not, and its receipt p99 passes the 5 s after which a phone asks again.
That overload is the first thing to look at. The next are a failed batch of claims, which takes several more calls to the ledger whenever it holds a duplicate, and the phones on a machine of their own.

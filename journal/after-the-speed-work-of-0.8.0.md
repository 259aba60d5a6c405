# After the speed work of 0.8.0

"Old" is `01d19032`, release 0.7.0. "New" is `7bd91d76`, with one more figure in the bench. The machine and the method are [those of before](before-the-speed-work-of-0.8.0.md): 32 AMD EPYC cores, jobs side by side on cores of their own and one disk, old and new in turns, three times. Every round's totals were verified, and no relay overflowed.

**A kill costs about a third of the wait, and the loops do a quarter less. No target of pace or cost was met, and many closes at once got slower.**

| | Old | New | Target | |
|---|---|---|---|---|
| Phones a second for each aggregator, 99% of receipts in 3 s, with a kill | No rate in every run | No rate in every run | Twice | Missed |
| Servers' core-ms a phone, at 80 a second | 9.8 | 8.4, or 0.86 | 0.6 | Missed |
| Slowest 1% of the uploads open at the kill, at 80, s | 23 | 6.5 | 5 | Missed |
| The ten-minute round's close, worst of three, s | 6.4 | 8.8 | 3, of ten | Missed |
| That round over its floor | 1.67 | 1.70 | 2.0, from 2.7 | No gain. This machine's slow cipher raises the floor. |
| Counted at 2, 4 and 8 times the peak | 0.44, 0.28, 0.30 | 1.0 at 1.9, 0.44 to 0.76 at 3.3 to 5.5 | 0.9 | Missed beyond 2 |
| Back at pace after an overload, s | Over 50 | 10 | 30 | Met |
| Slowest 1% of receipts in an overload, s | Up to 38 | Under 3, but 17 in one case of seven | 5 | Mostly met. Missed with a kill. |
| Failed probes, and fences with no fault | Nearly all, and none | None | None | Met |

[Limits on separate machines](limits-on-separate-machines.md) has the full size, closes on full links and the power cut.

## 32 models: every run

`python -m benchmarks.targets models --seconds 100 --rates R`, with `--servers` for the old code. Updates are a hundredth of the full size, every packet has 40 ms of round trip, a site is dark, and one of four live aggregators is killed. New played 120 in its first turn, and 40 and 60 in the other two, since 80 had not been carried.

| Phones a second each, and cores | Code | Receipt p99, s | ... of those open at the kill | ... of the others | Core-ms a phone | ... in the loops | Slowest close, s |
|---|---|---|---|---|---|---|---|
| 40, on 6 | Old | 3.1, 2.7, 4.2 | 9.0, 15, 17 | 2.6, 2.5, 2.8 | 13.3, 11.9, 12.7 | 6.8, 6.4, 6.7 | 7.7, 6.6, 7.0 |
| | New | 4.0, 2.7 | 5.8, 5.7 | 2.6, 2.6 | 10.9, 11.2 | 5.2, 5.2 | 6.6, 11.4 |
| 60, on 8 | Old | 4.1, 2.6, 3.1 | 18, 15, 16 | 3.3, 2.5, 2.7 | 11.8, 10.5, 11.1 | 6.1, 5.6, 5.9 | 9.0, 7.3, 8.0 |
| | New | 3.1, 2.99 | 5.6, 4.5 | 2.6, 2.8 | 9.5, 9.6 | 4.4, 4.4 | 8.9, 11.9 |
| 80, on 10 | Old | 10.4, 2.95, 4.4 | 27, 17, 23 | 3.9, 2.7, 3.0 | 11.0, 9.1, 9.8 | 5.8, 4.9, 5.3 | 11.1, 6.5, 8.0 |
| | New | 3.4, 3.4, 4.1 | 6.4, 7.5, 6.5 | 2.7, 2.7, 2.9 | 8.4, 8.7, 8.4 | 3.9, 4.1, 3.9 | 8.6, 10.2, 12.1 |
| 120, on 14 | New | 4.1 | 6.9 | 3.03 | 7.6 | 3.6 | 9.4 |

Each counted at least 99.7% of its goal. In old's first turn the machine waited 46 s in all for its host's cores, against 1 to 2 s in the others, so that turn flatters new. The same old code had a p99 of 13 to 16 s at 120 [before](before-the-speed-work-of-0.8.0.md#in-turns), on another such machine.

**A round of 100 s is a harder test of a kill than a real one.** Of its uploads, 2 to 4% are open at the kill, so they alone can fill the slowest 1%. In ten minutes they would be about 0.6%. No ten-minute round of 32 models was played here, and "the others" leaves out more than that would.

Earlier builds, one run each:

| Code | Rate, and cores | Counted | Receipt p99, s | ... open at the kill | Refused as overloaded | Core-ms | Slowest close, s |
|---|---|---|---|---|---|---|---|
| `444234bb` | 100, on 13 | 40,050 of 40,000 | 5.5 | 18 | 3,555 | 8.5 | 12 |
| `444234bb` | 160, on 19 | 61,672 of 64,000 | 22 | 40 | 53,881 | 8.9 | 16 |
| `12957cdb`, for 80 s | 160, on 32 | 42,070 of 51,200 | | | | | |

The last was cut off by a time limit that left too little for its set-up, unverified, and so was one at 120 after it. The machine waited 506 s for its host's cores in those two. In the first two, 401 of the 401 slowest receipts and 605 of 617 were in the kill, and the survivors refused many uploads. That led to `130cfabd`, which lets a lost server's phones past the window of commits. It is the likely cause of the fall from 18 s to 7, though it was not timed alone.

### On a machine whose host was short of cores

Four last runs, two at a time on another such machine, were meant to repeat 120 and try 160. `5147a694` differs from new by 12 lines, most of them on what a close waits for. **All four collapsed, old included,** and three were cut off unverified after 275 s.

| Code, and rate | The machine's wait for its host's cores, s | Counted | Receipt p99, s | Core-ms a phone |
|---|---|---|---|---|
| Old, 120 | 2,035 | 12,994 of 48,000 | | |
| `5147a694`, 160 | The same | 11,839 of 64,000 | | |
| `5147a694`, 120 | 417 | 27,059 of 48,000, verified | 27 | 22 |
| `5147a694`, 120 | The same | 27,678 of 48,000 | | |

In the verified run the aggregators awaited a core 42% of the time, refused 37,399 uploads as overloaded, and spent three times the usual on each phone. The host is the likely cause, but `5147a694` was not run on a quiet machine to prove it. So 120 rests on one good run. These also show that a cluster whose cores are taken from it still counts far less than it is offered.

## Where the time goes: 32 models

New's second run at 80, and its run at 120.

| | 320 phones a second | 480 |
|---|---|---|
| Seconds, and the last counted byte | 114, 108 | 110, 105 |
| Core-seconds, and the floor | 276, 20.1 | 364, 30.2 |
| ... of that floor, handshakes and signatures | 17.4 | 26.8 |
| ... loops, handshake threads, other threads | 131, 49, 50 | 172, 74, 65 |
| ... nodes, etcd | 26, 21 | 29, 24 |
| Connections and check-ins for each counted phone | 2.9, 2.4 | 2.9, 2.5 |
| *Half, 90%, last, s:* receipts | 52, 81, 111 | 53, 80, 107 |
| Published | 104, 112, 114 | 103, 108, 110 |
| Closing to sealed | 1.3, 2.9, 3.7 | 1.6, 3.0, 5.1 |
| Sealed to reduced | 2.2, 5.8, 7.5 | 3.0, 4.6, 5.5 |
| Reduced to published | 0.5, 1.6, 2.1 | 0.4, 1.1, 2.0 |
| Goal or deadline to published | 8.8, 18, 19 | 6.3, 18, 20 |
| *Typical, slowest 1%, longest, s:* receipt | 1.6, 3.4, 15 | 1.75, 4.1, 15 |
| First try to first byte | 0.28, 1.6, 4.8 | 0.24, 3.1, 12 |
| A commit, s | 0.73 | 0.77 |
| *Until 90% of receipts, %:* aggregators computing, in the kernel, awaiting a core, on disk, awaiting others | 30, 3, 11, 0, 56 | 40, 5, 13, 0, 42 |
| The same for nodes | 4, 2, 6, 2, 86 | 5, 3, 7, 2, 83 |
| The same for etcd | 9, 2, 6, 2, 82 | 7, 2, 4, 3, 84 |
| The busiest loop is ready or running, % | 40 | 50 |
| Of the slowest 1% of receipts, in the kill, % | 96 | 94 |
| Refused as overloaded | 324 | 2,649 |

The floor prices the handshakes, signatures, bytes and steps that the run needed, on these cores. The last phones began last: their receipts took no longer than the others'. The slowest closes ran beside 20 to 24 others.

- **The pace.** The kill sets the slowest 1% at every rate, while the busiest loop is idle for half of the time. Without the kill's uploads the p99 is still 2.6 s at 40 phones a second and 3.0 at 120. That is the wait for the next commit, and 0.75 s for the commit itself, so 3 s leaves almost no room for a fault.
- **The kill.** After it, no receipt came for 2.9 and 1.7 s in these two runs. A phone must then send again and wait for a commit, which takes 1.6 s or more. [The trace](a-kills-recovery.md) has the steps.
- **The cost.** A phone takes 12 to 14 times its floor. The 16,000 more phones of the second run cost 88 core-seconds, or 5.5 ms each: 2.6 in loops, 1.6 in handshake threads and 0.9 in other threads. The rest, about 100 core-seconds, goes by the clock and the models. So at 80 a second even that marginal cost is 0.56 of old's whole, and 0.6 would need the fixed part to be nearly nothing. A phone makes 2.9 connections, whose handshake threads cost four times the 0.13 ms that the floor allows for each.
- **The closes are slower:** the median of the slowest went from 8.0 s to 10.2 at 80 a second. The ranges overlap, and the cause was not isolated. [One queue of closes](one-queue-of-closes.md) changed how many run together.

## Where the time goes: the ten-minute round

`python -m benchmarks.targets customer --speed 2.5`, on eight cores: full size, whitened, with an aggregator killed. It runs at 2.5 times the real speed, so it has fewer commits and less idle time than a real round. There was time for three closes each, and not ten.

| Runs in order | Old | New |
|---|---|---|
| Core-seconds | 243, 212, 214 | 216, 214, 215 |
| ... over the floor | 1.86, 1.66, 1.67 | 1.73, 1.69, 1.70 |
| ... in the loops | 36, 32, 32 | 23, 24, 23 |
| ... in download threads | 87, 79, 79 | 83, 81, 82 |
| ... in upload, handshake and other threads | 82, 66, 67 | 74, 73, 73 |
| ... in nodes and etcd | 38, 35, 36 | 36, 37, 37 |
| Close, s | 6.4, 6.4, 5.6 | 6.0, 6.9, 8.8 |
| Receipt p99, s | 3.9, 4.1, 2.8 | 1.7, 2.8, 2.7 |
| ... of the uploads open at the kill | 5.0, 7.2, 4.9 | 3.4, 3.8, 3.7 |

| New's second run | |
|---|---|
| Seconds, and the last counted byte | 194, 187 |
| Core-seconds, and the floor | 214, 127 |
| ... downloads: 195 GB × (cipher + send) | 84.6 |
| ... uploads: 21.2 GB × (receive + cipher + hash), and the adds | 12.7 |
| ... commits: 8.7 GB × (cipher + hash + 1.67 copies over TLS to disk) | 18.2 |
| ... 11,123 handshakes, 48,814 checks and 5,001 signatures | 4.5 |
| ... the close: 12 passes, 402 GFLOP and 1.14 GB saved | 6.7 |
| *Half, 90%, last, s:* receipts | 97, 155, 187 |
| The close: seal, reduce, publish, s | 0.2, 6.7, 0.04 |
| *Typical, slowest 1%, longest, s:* receipt | 0.99, 2.8, 4.3 |
| First try to first byte | 0.27, 0.54, 2.0 |
| *Until 90% of receipts, %:* aggregators computing, in the kernel, awaiting a core, on disk, awaiting others | 18, 9, 10, 0, 63 |
| The same for nodes | 1, 1, 1, 6, 91 |
| The same for etcd | 1, 0, 1, 2, 96 |
| The slowest 1% of receipts: awaited a commit, in the kill, lost an answer | 39, 11, 1 |

The last phones began last.

- **The cost.** What left the loops came back in threads. Download threads are at their floor, and two fifths of the whole. Most of the 87 core-seconds above the floor are in working threads, nodes and loops, where [no gain was found](cost-above-the-floor.md).
- **The close.** The last reducer had stepped after 4.4, 4.5 and 3.9 s, and stored after 5.5, 6.6 and 8.0. So computing alone exceeds 3 s on these cores. Five nodes then write 1.27 GB each to one disk, which the other jobs share. [The trace](the-close-traced.md) has both.

## Overload

`python -m benchmarks.overload_sweep --threads 4 --probe /healthz,/v1/admin/status --multiples 1,2,4,8 --seconds 30 --recover 50 --kill`, on `671fb17d`, which is before `130cfabd`. Each row is one run of two aggregators. The sweep counts receipts, and does not recompute totals.

One model had `--share 0.1` on 8 cores, and the sweep measured its capacity. For 32 models, with `--share 0.25` on 10 or 11 cores, it was guessed. Whole cores had the machine alone, with `--multiples 1,2,3 --seconds 24 --recover 40`. **New's capacities were two thirds of its peaks, or less, so no step reached 8 peaks.**

Cells are the phones a second that came, those counted, and the receipts' p99 in seconds.

| | First step | Second | Third | Fourth | The last, with a kill |
|---|---|---|---|---|---|
| Old, one model | 49, 50, 2.0 | 96, 22, 8.3 | 198, 14, 38 | 390, 15, 3.3 | 389, 7.5, 3.5 |
| One model | 45, 45, 2.1 | 89, 67, 2.5 | 178, 57, 2.5 | 352, 46, 2.4 | 346, 34, 2.8 |
| ... behind a balancer | 44, 47, 1.9 | 91, 65, 2.4 | 176, 55, 2.6 | 361, 47, 2.5 | 368, 22, 3.0 |
| ... masked | 34, 33, 2.0 | 67, 52, 2.4 | 131, 41, 2.5 | 267, 37, 2.8 | 269, 13, 2.6 |
| 32 models | 79, 75, 1.9 | 153, 149, 2.2 | 296, 158, 2.4 | 595, 114, 2.4 | 584, 33, 23 |
| ... behind a balancer | 53, 56, 2.0 | 112, 107, 2.4 | 217, 123, 2.6 | 444, 53, 17 | 438, 25, 27 |
| ... masked | 42, 42, 1.9 | 91, 87, 2.2 | 176, 111, 2.5 | 362, 84, 2.4 | 369, 40, 16 |
| One model, on whole cores | 653, 647, 1.4 | 1,303, 1,207, 0.9 | 1,964, 1,108, 1.1 | | 1,953, 529, 12 |

Old failed 0, 4, 23 and 22 probes of 24, and all 22 with the kill. It was not back at pace in 50 s. New failed none of 810, fenced nobody before a kill, and was back at pace in 10 s in every run. In none had the crowd of retrying phones gone by the end.

**What stands in the way of 0.9:** a phone that is kept out comes again, and the crowd grows for as long as the overload lasts. With one model, 178 phones a second made 635 connections, and 4,680 were under way. Handshakes then took 28% of the aggregators, against old's 68%. On whole cores they went from 29% to 42% as connections rose from 1,441 to 16,676 a second. The phones took 24 cores in that last step, so it may understate the servers. Steps of 30 s also flatter: [a long overload counts about half](bugs/a-crowd-at-the-door-kept-itself-going.md).

Behind a balancer, the 32 models' aggregators stepped aside 66 times, against 7 with `url`. That run was not traced.

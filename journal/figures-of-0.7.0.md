# The figures of 0.7.0

The targets of cost were timed in turns with release 0.6.0 (`cdf463cc`), three times each. Those that compare two kinds of round had the two in turns. Each set of runs had a fresh virtual machine that ran nothing else: 32 AMD EPYC vCPUs (Zen 3), one disk and Python 3.11.7.
**Their hosts had other tenants, and some were busy.** So each table says how long the vCPUs waited for the host's cores. A cell lists the runs in order. Every round was verified, with its totals recomputed.

[`release_figures.py`](experiments/release_figures.py) has the commands, under the names that the headings give. Each release ran its own load generator.
The paced rounds ran on the final source, but for one later fix to closes on full disks. The other sets name their commits, which are earlier.

## Aims

Ratios are of medians, over 0.6.0 unless stated.

| | Aim | Measured | |
|---|---|---|---|
| The ten-minute round, core-seconds | 0.6 | 0.69, and about 0.73 with whitening added | **Missed** |
| ... with `--cdn` | 0.6 | 0.81, and about 0.88 | **Missed** |
| Its receipt p99 | No worse | 1.67 s against 1.77 | Met |
| Its close, not whitened | No worse | 2.3 s against 2.2 | Level: the ranges are the same |
| Its aggregator's and node's memory | No worse | 1.22 GB against 1.32, and 0.150 against 0.148 | Level |
| Flat out, core-seconds | 0.6 | 0.83 | **Missed** |
| ... for each byte, over Flower's | 0.65 | 0.99, and 0.74 on one aggregator | **Missed** |
| Eight cores, uploads a second | 3.5 | 1.25 | **Missed** |
| ... over Flower's | 8 | 2.5 | **Missed** |
| An idle cluster | 0.33 | 0.87 | **Missed** |
| Receipt p99, flat out | No worse | 2.4 s against 4.4 | Met |
| The close, flat out and not whitened | No worse | 2.2 s against 2.1 | Level by medians, with [a worse tail](#the-slow-closes) |
| The close, whitened | No worse | 5.5 s | **Missed** |
| An aggregator's memory, flat out | No worse | 2.0 GB against 2.1 | Met |
| A storage node's | No worse | 0.148 GB against 0.143, and 0.141 against 0.117 behind one aggregator | **Missed** by up to 24 MB. The second had been 0.22 GB. |
| 32 models, over one | 1.2 | 1.9 | **Missed** |
| Masked, over plain | 2.0 | 2.8 | **Missed** |

Earlier runs on quieter hosts were kinder: [0.72 and 1.35](one-machine.md#the-whole) for the cost and rate on eight cores, 1.76 for 32 models, and [2.3 to 2.6](masks-at-scale.md) for masks. We did not time those commits beside these, so we cannot say how much of the difference is the host's.

## The ten-minute round: `paced+cdn`

`509c4a3d`. Twelve rounds one after another would have taken 95 minutes, so each turn played both kinds side by side, on 16 vCPUs each and one disk, begun 15 s apart.
That seems to have cost nothing: [alone](where-the-time-goes.md#the-customers-round), 0.6.0 had taken 345 to 373 core-s with the same p99. This host was quiet. The first turn of 0.6.0 waited 21 s for it, and no other turn 2 s.

| | 0.6.0 | 0.7.0 | `--cdn`, 0.6.0 | 0.7.0 |
|---|---|---|---|---|
| Counted | 5,001, 5,001, 5,000 | 5,000, 5,001, 5,000 | 5,002, 5,000, 5,005 | 5,000, 5,004, 5,003 |
| Round, s | 432, 434, 437 | 435, 453, 442 | 440, 432, 432 | 438, 434, 429 |
| **Core-s** | 363.5, 343.8, 348.7 | 241.4, 250.4, 242.0 | 195.5, 187.5, 193.2 | 154.9, 159.2, 156.1 |
| Of aggregators' downloads | 155, 148, 149 | 81, 82, 81 | | |
| Of their loops | 44, 43, 44 | 37, 40, 38 | 41, 40, 40 | 35, 36, 35 |
| Of their uploads | 17.0, 16.2, 16.4 | 9.4, 9.5, 9.4 | 17.0, 16.4, 16.4 | 9.5, 9.8, 9.7 |
| Of their handshakes | 7.1, 7.0, 7.0 | 6.7, 7.0, 6.9 | 3.8, 3.7, 3.7 | 4.1, 4.3, 3.9 |
| Of their working threads | 77, 69, 70 | 55, 57, 54 | 73, 68, 71 | 54, 56, 56 |
| Of storage nodes | 39, 37, 38 | 30, 32, 31 | 37, 37, 39 | 31, 32, 31 |
| Of etcd | 25, 24, 24 | 22, 23, 22 | 23, 22, 22 | 21, 21, 21 |
| On time and counted, % | 98.8, 98.8, 98.9 | 98.6, 98.6, 98.7 | 98.6, 98.5, 98.5 | 98.5, 98.2, 98.3 |
| Receipt p99, s | 1.77, 1.76, 1.79 | 1.68, 1.67, 1.67 | 1.78, 1.76, 1.75 | 1.67, 1.66, 1.67 |
| Close, s | 2.7, 2.1, 2.2 | 2.1, 2.7, 2.3 | 2.4, 2.1, 2.3 | 2.3, 2.2, 2.3 |
| Largest aggregator, GB | 1.42, 1.11, 1.32 | 1.17, 1.39, 1.22 | 1.41, 1.19, 1.32 | 1.40, 1.22, 1.35 |
| Largest node, MB | 147, 148, 149 | 153, 150, 150 | 147, 148, 148 | 151, 149, 150 |

One thing is slightly worse in all six pairs: about two more on-time updates in a thousand go uncounted. We did not trace it.

**The wall.** The bytes to and from phones met the aim, at 0.55. Everything else took 152 core-s against 183, which is 0.83, and behind a CDN that is nearly all there is.
To reach 0.6 it would have to lose 33 more, or 40 behind a CDN. Its loops, nodes and etcd have [flat profiles](fewer-steps.md), and an idle cluster alone takes about 16 in a round of this length.
The figures with whitening add 14 core-s from [another round](#whitening-second-and-whitened). No paced round was whitened.

## Flat out: `flat` and `eight`

`a1b17ff0` with [the fix of nodes' memory](bugs/a-node-kept-the-files-that-it-had-copied.md). Its turns waited 41, 19 and 47 s for the host, and 0.6.0's 63, 7 and 15.

| | Two aggregators, 0.6.0 | 0.7.0 | Eight cores, 0.6.0 | 0.7.0 |
|---|---|---|---|---|
| Updates a second | 259, 359, 349 | 402, 429, 400 | 251, 269, 282 | 319, 360, 336 |
| Core-s | 108.5, 73.4, 74.6 | 64.2, 59.2, 62.0 | 128.6, 120.6, 117.0 | 99.1, 88.2, 92.1 |
| Of aggregators' loops | 16.0, 10.6, 11.0 | 11.6, 10.7, 11.9 | 22.6, 20.5, 19.1 | 19.7, 16.8, 18.3 |
| Of their uploads | 27.8, 16.6, 16.2 | 10.6, 10.0, 10.5 | 33.9, 31.9, 31.5 | 19.7, 18.0, 18.9 |
| Of their handshakes | 5.7, 3.5, 3.8 | 3.8, 3.5, 3.8 | 7.9, 7.3, 6.8 | 7.6, 6.4, 6.9 |
| Of their working threads | 44.0, 31.2, 31.5 | 26.3, 23.8, 24.3 | 50.3, 47.6, 46.7 | 37.9, 34.6, 34.7 |
| Of storage nodes | 8.9, 7.4, 8.0 | 7.3, 6.8, 6.8 | 8.5, 8.1, 8.1 | 8.5, 7.7, 8.1 |
| Of etcd | 6.2, 4.1, 4.0 | 4.7, 4.4, 4.7 | 5.5, 5.1, 4.7 | 5.7, 4.7, 5.2 |
| Core-s a GB | 5.16, 3.47, 3.57 | 3.06, 2.80, 2.93 | 3.04, 2.86, 2.77 | 2.35, 2.09, 2.19 |
| Receipt p99, s | 7.4, 4.4, 4.0 | 2.4, 2.2, 2.5 | 5.1, 4.7, 4.2 | 2.5, 2.0, 2.3 |
| Close, s | 2.1, 2.1, 2.2 | 2.2, 2.2, 2.3 | 1.8, 2.5, 2.3 | 2.1, 2.5, 2.4 |
| Largest aggregator, GB | 2.07, 2.13, 2.16 | 1.95, 1.94, 1.98 | 2.62, 2.60, 2.67 | 2.28, 2.30, 2.28 |
| Largest node, MB | 143, 143, 143 | 136, 152, 148 | 117, 117, 116 | 135, 144, 141 |
| Largest etcd, MB | 78, 81, 76 | 82, 81, 82 | 82, 84, 82 | 85, 83, 85 |

**The wall.** The gain is in receiving bytes and in the working threads. Loops, handshakes, nodes and etcd take 27 core-s of the 62, and cost what they did. An aim of 0.6 is 45, which would leave 18 for work that takes 35.
On eight cores the loop takes 1.8 ms an update, so it could not pass 550 a second even if it never rested. [More loops](one-machine.md) were built, and were not fit to ship.

**We lost one set of these runs by our own mistake.** Only the end of each turn's output was kept, and a traceback from stopping the idle cluster pushed out the new side's lines.
What is left has 0.6.0 at 96.0, 81.4 and 80.9 core-s on two aggregators, and 289, 269 and 265 a second on eight cores. There the new side's p99 was 2.8, 2.2 and 2.2 s, and its close 2.3, 2.3 and 2.0.

## Flower: `flower`

From the set whose lines were lost, so it did not share a machine with the table above. Those turns waited 24, 15 and 1 s.

| Flower 1.42, after a round of warming up | Second round | Third |
|---|---|---|
| Updates a second | 43, 133, 136 | 43, 117, 133 |
| Core-s a GB | 7.64, 2.97, 2.88 | 7.39, 3.24, 2.85 |

Its first run on a fresh machine was three times as slow, as it was [before](one-machine.md#the-whole). We did not find why. Against its best run, one aggregator has 2.5 times the rate at 0.77 of the cost.

## Idle: `idle`

`f3a35cb6` with the same fix, from that set too. Each is the mean of three spells of 10 s, in core-s for ten minutes. The cluster was started beside other benchmarks, and timed after they had ended.

| | All | Aggregators | Nodes | etcd |
|---|---|---|---|---|
| 0.6.0 | 25.0, 26.2, 25.1 | 2.1, 2.2, 1.9 | 6.1, 6.7, 6.1 | 16.8, 17.4, 17.0 |
| 0.7.0 | 21.8, 23.9, 21.1 | 1.5, 1.6, 1.4 | 3.7, 4.0, 3.8 | 16.7, 18.2, 15.9 |

**The wall is etcd.** The aim is 8.3, and [five members that nobody calls](idle-cluster.md#the-floor) take about 15. With our own processes free, the ratio would be 0.67. Only fewer members or a change to etcd's source would reach it, so we tried nothing more.

## Whitening: `second` and `whitened`

The same commit and set. [`whitened.py`](experiments/whitened.py) forces it.

| The second round | Not whitened | Whitened |
|---|---|---|
| Core-s | 64.1, 64.2, 56.8 | 78.3, 82.8, 69.5 |
| Of aggregators' working threads | 26.4, 26.1, 23.7 | 37.3, 38.6, 33.3 |
| Of storage nodes | 6.8, 7.2, 6.2 | 10.0, 10.3, 9.3 |
| Close, s | 2.7, 4.2, 4.1 | 7.8, 5.5, 3.7 |
| Largest aggregator, GB | 2.1, 2.0, 2.1 | 2.3, 2.2, 2.5 |

So it adds 14, 19 and 13 core-s. We had [put most of that down to storing the covariances](whitening.md#what-it-costs). The nodes take only 3, and 11 are in the aggregators' working threads, which both compute and send. We did not split those.

## The slow closes

Those plain closes were twice [the 2.0 s on record](whitening.md#what-it-costs), and we suspected the nodes' write buffers, which we had just halved. So `close` ran with each size, in the set of `flat` and `eight`.

| Close, s | First rounds | Second rounds | Largest node, MB |
|---|---|---|---|
| 0.6.0 | | 2.0, 2.0, 2.3 | 144, 143, 143 |
| Buffers of 8 MB | 2.3, 2.2, 2.7 | 2.1, 3.3, 2.4 | 170, 176, 180 |
| **4 MB** | 2.0, 2.4, 2.3 | 4.7, 2.4, 2.2 | 140, 135, 146 |

The first rounds' figures are from sealed to reduced. Both sizes have a slow close, and so had the commit before the fix: 7.1 s, below. Three runs cannot show that the sizes are equal.
In the slow ones the step ended after 1.0 and 1.1 s as usual, and the rest went to storing the version. **None of 0.6.0's 15 closes in these sets took over 2.5 s, so the tail seems to be ours and not only the disk's. We did not find its cause.**

## 32 models and masks: `many`, `one`, `masked` and `flat`

All at `00df00a8`. Turns of `one` and `flat` waited 235, 53 and 13 s for the host, and those of `many` and `masked` 791, 59 and 41.

| | One model | 32 models |
|---|---|---|
| Counted, of 25,000 | 24,756, 24,791, 24,820 | **14,944**, 25,058, 24,986 |
| Core-s | 169, 163, 156 | 476, 313, 297 |
| Of aggregators' loops | 87, 86, 83 | 164, 149, 139 |
| Of their handshakes | 44, 42, 41 | 177, 50, 48 |
| Of their working threads | 9, 8, 7 | 57, 40, 39 |
| Of storage nodes | 5, 5, 4 | 35, 35, 36 |
| Of etcd | 20, 18, 17 | 39, 36, 32 |
| Core-ms a phone | 6.8, 6.6, 6.3 | 31.9, 12.5, 11.9 |
| The worst model's receipt p99, s | 7.5, 2.2, 2.2 | 51, 6.3, 5.3 |
| Its on-time updates counted, % | 100, 100, 100 | 98.4, 96.3, 94.9 |

The pairs give 4.7, 1.90 and 1.89. In the first, the host starved the machine, and the time of handshakes shows that phones came back again and again.
**The wall** is what each model costs whatever its phones: its commits, its polls and its close. A round of 75 s has eight times the closes for each phone that one of ten minutes has, so this overstates the ratio. We did not measure by how much.

| | Plain | Masked |
|---|---|---|
| Core-s | 80.5, 64.3, 62.9 | 208.2, 179.8, 175.2 |
| Of aggregators | 68.1, 52.1, 50.9 | 146.4, 120.3, 118.7 |
| Of storage nodes | 7.2, 7.1, 7.4 | 34.1, 32.0, 29.9 |
| Of key holders | | 20.1, 20.5, 20.0 |
| Receipt p99, s | 2.9, 2.6, 2.4 | 6.2, 6.2, 6.3 |
| Close, s | 1.8, 2.1, 2.0 | 3.4, 3.2, 3.2 |
| Largest aggregator, GB | 1.9, 1.9, 2.0 | 4.0, 3.9, 3.8 |

The pairs give 2.59, 2.80 and 2.78. **The wall is bytes.** A masked upload is 2.7 times as large, and a GB costs nearly the same: 3.2 core-s against 3.0.

## The first commit that did the whole job: `quick`

Float32 without TLS, since [the baseline](baseline.md) has no lean rounds. No turn waited a second for the host.

| | Round, s | Core-s | Receipt p99, s | Close, s | Largest aggregator, GB |
|---|---|---|---|---|---|
| `b3db7f1` | 37.9, 35.9, 37.4 | 323, 278, 292 | 4.4, 5.1, 5.3 | 2.4, 2.4, 2.5 | 2.3, 2.4, 2.3 |
| `15d9e9b8` | 27.0, 33.2, 28.9 | 144, 145, 152 | 3.5, 3.6, 3.6 | 1.4, **7.1**, 1.7 | 1.8, 1.9, 1.8 |

That is half the cost.

## Not measured again

The manual had these figures of 0.5.0 and 0.6.0. [0.5.0's entry](final-figures.md) has their runs.

### 200,000 phones

`python -m benchmarks.large_round` sends updates a hundredth the size in waves, with no downloads. Of four aggregators, one freezes and one is killed. When the round is full, every server is killed.

| Privacy, each run | Receipt p99, s | Core-ms a phone | First receipt after the restart, s | Close, s |
|---|---|---|---|---|
| Off | 2.1 | 6.5 | 18 | 2.3 |
| Off and on, before the close was shortened | 2.2, 2.1 | 6.8, 6.7 | 16, 17 | 3.5, 3.3 |

### A site dark

`python -m benchmarks.dark_site` plays a model a tenth the size on links sized for three sites, of which one is dark. Every round reached its goal, with a receipt p99 of 2.9 s (2.8–2.9) and a close of 5.9 s (5.3–6.1).
With the other sites killed too, and [set to start without it](../docs/storage.md#starting), a tiny model counted phones again after 23 s, in two runs.

With a slow aggregator, slow storage or links shared with downloads (`python -m benchmarks.admission_links CASE`), single runs reached their goal, with a p99 of 2.7 to 4.0 s.

### Large models

`python -m benchmarks.large_model`, with about 145 phones on three aggregators:

| Parameters | `memory_gb` | Close, s | Largest process, GB | A kept version on each node, GB |
|---|---|---|---|---|
| 351M, three nodes sharing one disk | 6 | 22 (7.5–25) | 4.7 | 4.2 |
| The same with their files in memory | 6 | 5.5 (5.0–7.6) | 4.6 | 4.2 |
| 1,008M, one node, one run | 16 | 31 | 12.3 | 12 |

Nothing larger has been run. Disks are the first limit: a billion parameters add 1.7 TB a day to each node, so set a retention, or train an adapter.

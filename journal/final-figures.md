# The figures of 0.5.0

The manual had come to quote three releases, some from crowded machines. So we measured again, on fresh virtual machines that ran nothing else: 32 AMD EPYC vCPUs (Zen 3, no AVX-512), one disk, Linux 6.18 and Python 3.11.
Their hosts had other tenants, and a guest cannot see which vCPUs share a core. Each release ran its own load generator. A cell lists the runs in order. Every round that ended was verified.

## Aims

| | Aim | Measured | |
|---|---|---|---|
| The ten-minute round's cost, over 0.4.0 | 0.75 | 0.77 | **Missed** |
| With sealed files | 0.5 | 0.49 | Met by the medians. The pairs give 0.52, 0.47 and 0.49. |
| Receipt p99 of those two, s | 2 | 3.2, 3.1 | **Missed** with four clusters on one disk. One later default round had 1.8. |
| On-time updates counted, % | 97 | 98.5 | Met |
| Masks: cost over none, and seconds added to the close | 1.6, 4 | 1.43, 0.4 | Met |
| Masks: receipt p99, s | 2.5 | 3.2 | **Missed**, on that same disk |
| One aggregator flat out, over 0.4.0 | 2 | 1.25 | **Missed** |
| A byte's cost on one aggregator, over Flower's | 0.75 | 1.08 | **Missed** |
| An idle cluster, over 0.4.0 | 0.33 | 0.50 | **Missed** |
| 200,000 phones: p99, s, core-ms a phone, and restart, s | 3, 8, 20 | 2.2, 6.8, 17 | Met |
| Their close, s | 3 | 2.3 | Met in one run without privacy. It took 3.3 and 3.5 before the last change. |
| 32 models: the worst p99, s | 3 | 4.0 | **Missed** on 15 vCPUs. [Alone on 32](several-models.md#at-full-size), an earlier commit had 2.8. |
| Their cost, over one model | 1.3 | About 1.6 | **Missed** |
| A site dark: p99 and close, s | 3, 15 | 2.9, 5.9 | Met here, and [missed on separate machines](dark-site-on-machines.md) |
| Serving after a power cut as well, s | 30 | 23 | Met |
| 351M: close, s, and memory, GB | 15, 6 | 22, 4.7 | **The close missed** in two runs of three, on a shared disk |
| A billion parameters | It finishes | A close of 31 s | Met |

## The ten-minute round

`layerfold bench --paced --tls --lean`, with `142b742` (0.4.0) and `b395409`, and seeds 511 to 513. Twelve rounds one after another would have taken 100 minutes.
So the four kinds ran side by side on eight vCPUs each, begun 12 s apart, and each moved to another's vCPUs for the next run.

| | 0.4.0 | 0.5.0 | `--sealed-files` | `--masked` |
|---|---|---|---|---|
| Counted | 5,004, 5,001, 5,001 | 5,006, 5,007, 5,005 | 5,002, 5,001, 5,000 | 5,067, 5,074, 5,073 |
| Round, s | 459, 506, 479 | 453, 437, 443 | 446, 454, 446 | 525, 507, 510 |
| Core-s | 490, 508, 493 | 377, 382, 386 | 253, 237, 244 | 558, 545, 547 |
| Of aggregators | 370, 384, 376 | 311, 320, 324 | 185, 173, 176 | 414, 407, 410 |
| Of their loops | 69, 69, 64 | 50, 49, 47 | 52, 52, 50 | 63, 61, 59 |
| Of their download threads | 169, 183, 179 | 163, 177, 183 | 31, 28, 27 | 169, 175, 181 |
| Of storage nodes | 69, 72, 71 | 36, 34, 34 | 39, 36, 41 | 82, 80, 81 |
| Of etcd | 51, 52, 46 | 31, 28, 27 | 30, 28, 27 | 35, 32, 31 |
| Of key holders | | | | 27, 26, 26 |
| On time and counted, % | 98.1, 98.7, 98.9 | 98.5, 98.4, 98.7 | 98.5, 98.7, 98.9 | 99.8, 99.9, 99.7 |
| Receipt p50, s | 1.09, 1.10, 1.09 | 1.17, 1.24, 1.19 | 1.19, 1.24, 1.22 | 1.28, 1.33, 1.25 |
| Receipt p99, s | 5.69, 3.99, 4.49 | 4.04, 3.18, 2.97 | 4.70, 3.13, 2.92 | 4.10, 3.24, 2.96 |
| That of uploads open at the kill | 6.7, 3.8, 13.8 | 11.8, 7.9, 15.9 | 8.1, 8.2, 8.9 | 15.1, 9.4, 8.8 |
| Close, s | 2.4, 2.4, 2.2 | 4.6, 3.3, 2.2 | 2.6, 2.1, 2.7 | 3.7, 3.8, 3.5 |
| Largest aggregator, GB | 1.4, 1.2, 1.4 | 1.3, 1.4, 1.4 | 1.3, 1.3, 1.4 | 2.6, 3.0, 3.2 |

**Running four at once was a poor way to time receipts.** Twenty storage nodes synced to one disk, and the vCPUs waited 799, 353 and 61 s for their host. [Two at once](masked-cost.md#three-pairs-on-a-quiet-machine) had given 1.7 to 1.9 s on an earlier commit.
So one more default round ran at `8f3bebd`, on six vCPUs, beside the two runs of small updates below, which upload far fewer bytes. It counted 5,001 in 437 s for 327 core-s, with a p99 of 1.77 s and a close of 3.0 s.
That host was quieter too, with a wait of 4 s, so this does not tell the disk from the host.

## The first commit that did the whole job

[The baseline](baseline.md) has no lean rounds, so this is float32 without TLS, one run each in turn: `layerfold bench --phones 5000 --aggregators 4 --senders 64 --processes 4`.

| | Uploaded, GB | Round, s | Core-s | Receipt p99, s | Close, s |
|---|---|---|---|---|---|
| `b3db7f1` | 150 | 37.4 | 299 | 4.9 | 2.4 |
| `8f3bebd` | 150 | 29.0 | 198 | 3.7 | 1.1 |

## Flat out

`142b742` (0.4.0) and `d282903` took three turns each, with seeds 501 to 503 and the whole machine. Flower ran in 0.4.0's turns.

```sh
layerfold bench --lean --tls --phones 5000 --senders 200 --processes 6 --aggregators 1 --kill none
layerfold bench --lean --tls --phones 12000 --senders 900 --processes 14 --aggregators 4
layerfold bench --lean --tls --phones 50000 --senders 1100 --processes 18 --aggregators 10
python benchmarks/flower_round.py --tls --update-bytes 4240000 --phones 448
```

| Aggregators | Updates a second | Core-s a GB | Their loops, core-s | Receipt p99, s | Close, s | Largest, GB |
|---|---|---|---|---|---|---|
| 1, 0.4.0 | 183, 192, 180 | 4.19, 3.68, 3.88 | 13.9, 12.9, 14.0 | 4.9, 4.2, 4.7 | 2.1, 2.5, 2.2 | 1.9, 1.9, 1.9 |
| 1 | 241, 229, 218 | 3.13, 3.44, 3.46 | 9.5, 10.1, 10.9 | 4.5, 4.7, 5.0 | 2.1, 2.1, 2.0 | 2.3, 2.4, 2.4 |
| 4, 0.4.0 | 471, 503, 446 | 5.18, 4.54, 4.97 | 49, 46, 52 | 6.4, 6.3, 6.4 | 1.7, 1.5, 1.8 | 1.8, 1.8, 1.9 |
| 4 | 657, 632, 593 | 3.74, 3.69, 3.94 | 35, 35, 38 | 7.5, 7.7, 7.6 | 1.2, 1.2, 1.4 | 2.1, 2.0, 2.1 |
| 10 | 635, 748, 985 | 4.34, 4.80, 3.97 | 221, 256, 202 | 8.5, 7.2, 4.4 | 3.4, 1.4, 1.4 | 1.8, 1.8, 1.6 |

Two things got worse: memory, and the receipts' wait on four aggregators. We do not know why ten vary so widely. Their median is below [0.3.0's 855](earlier-figures.md#flat-out), which was taken on another machine.

| Flower 1.42, after a round of warming up | Second round | Third | Fourth |
|---|---|---|---|
| Updates a second | 101, 114, 113 | 41, 123, 113 | 71, 115, 115 |
| Core-s a GB | 3.78, 3.45, 3.41 | 7.71, 3.11, 3.33 | 4.71, 3.16, 3.18 |
| Memory, GB | 6.8, 6.7, 6.8 | 9.1, 9.0, 9.0 | 9.6, 9.5, 9.5 |

`benchmarks/flower_secagg.py` took 145, 145 and 153 core-ms of its server an update, for 34 phones of 60 MB.

## Idle

`experiments/idle_cluster.py 36`, with three clusters of each of those commits side by side, on four vCPUs each. Core-s in ten minutes:

| | All | Aggregators | Nodes | etcd |
|---|---|---|---|---|
| 0.4.0 | 44.5, 45.2, 44.6 | 6.3, 6.3, 6.4 | 12.8, 14.0, 13.4 | 25.4, 24.9, 24.8 |
| 0.5.0 | 22.4, 23.2, 22.5 | 2.0, 2.1, 2.0 | 5.1, 5.1, 5.1 | 15.4, 16.0, 15.4 |

## 200,000 phones

`python -m benchmarks.large_round --privacy off` and `on` at `ffb2967`, side by side on 16 vCPUs each. It is a cluster's first round, so no phone rests between private turns. Waits count up to the moment when everything is killed.

| Privacy | Counted | Round, s | Receipt p50, p99, s | Longest upload, s | Core-ms a phone | Restart, s | Close, s |
|---|---|---|---|---|---|---|---|
| Off | 204,144 | 586 | 1.13, 2.15 | 8.1 | 6.79 | 16.4 | 3.51 |
| On | 204,189 | 586 | 1.08, 2.13 | 8.1 | 6.67 | 16.7 | 3.29 |
| Off, at `8f3bebd` on 11 vCPUs | 204,251 | | p99 2.14 | 8.5 | 6.49 | 18.3 | 2.26 |

By the last row, a round's lists of receipts are begun before the seal. The private round was not run again.

Beside it, on 15 vCPUs, `layerfold bench --models 32 --speed 1.0001` counted 200,378 in 562 s. That speed only skips the measuring of idle models. The worst model had a p99 of 3.98 s, and counted 97.7% of its on-time updates.
It took 2,293 core-s: 1,803 in aggregators, 190 in nodes and 300 in etcd. One model was not run again. [Its 1,437](several-models.md#at-full-size), of an earlier commit on another machine, gives the 1.6.

## A site dark

`python -m benchmarks.dark_site` at `ffb2967`, with seeds 50 to 52 side by side on eight vCPUs each:

| Counted, of 3,125 | On time and counted, % | Receipt p50, s | p99 | Longest | Close, s |
|---|---|---|---|---|---|
| 3,129, 3,127, 3,135 | 99.0, 99.9, 99.3 | 1.64, 1.65, 1.65 | 2.83, 2.91, 2.90 | 3.6, 3.8, 3.3 | 5.3, 6.1, 5.9 |

Beside them, `python -m journal.experiments.dark_site_power_cut 3 10` counted a new phone after 23.4 s twice, and gave every receipt again. Our limit of 240 s for all three stopped the third, which gave no figure.

## Overload

`python -m benchmarks.admission_links CASE` at `b395409`, side by side on seven vCPUs each. Our limit of 370 s stopped the second round of all but one.

| Case | Counted, of 1,500 | On time and counted, % | Receipt p99, s |
|---|---|---|---|
| `slow-aggregator` | 1,502 | 98.4 | 2.7 |
| `storage` | 1,502, 1,505 | 98.9, 99.1 | 2.9, 4.0 |
| `shared-link` | 1,506 | 98.9 | 3.9 |
| `link`, which has a tenth of what is needed | 168 | 100 | 1.7 |

## Large models

`python -m benchmarks.large_model`, alone on the machine. The second row is of `d282903`, and the others of `ffb2967`.

| | Close, s | Its core-s: aggregators | Nodes | Largest process, GB |
|---|---|---|---|---|
| 351M | 24.7, 7.5, 21.8 | 91, 73, 69 | 22, 24, 23 | 4.65, 4.66, 4.65 |
| With `--directory /dev/shm` | 7.6, 5.5, 5.0 | 98, 91, 80 | 73, 42, 34 | 4.55, 4.56, 4.64 |
| `--millions 1008 --memory-gb 16 --storage-nodes 1` | 31.5 | 214 | 50 | 12.3 |

The slow closes did little more work than the fast one, so we suspected a time-out. It is the disk, which three nodes share: in a close of 19 s on another machine it was 85% to 100% busy, writing 12 GB and reading 8.
The row in memory only shows what is left without a disk. A disk for each node was not tried.

# The figures of releases 0.1.0 to 0.3.0

[Those of 0.5.0](final-figures.md) replace these. Every round here has TLS, and its totals were verified.

## Releases 0.3.0 and 0.2.0, in turns

Each benchmark had a virtual machine to itself: 32 AMD EPYC vCPUs (Zen 3, without AVX-512), one disk, Python 3.11 and OpenSSL 4.1.1. Phones and servers share it.
The releases took three turns each, 0.2.0 (`1ad06cc`) first, with no warm-up. A cell lists the runs in order, with the median in bold.
Figures of 0.3.0 are of the commit named above them, shortly before the release.

### The ten-minute round

Phones download the model, and one of the two aggregators is killed halfway. Each run drew its own seed, and each release runs its own load generator.

```sh
layerfold bench --paced --tls --lean --json
```

| | 0.2.0 | 0.3.0 (`0e1f07f`) |
|---|---|---|
| Counted | **5,000**, 5,000, 5,000 | **5,002**, 5,002, 5,000 |
| Round, s | **483**, 500, 454 | 438, 443, **440** |
| Server core-s | 543, **556**, 660 | 383, 493, **464** |
| The same without the download threads | not reported | 230, 299, **276** |
| Core-s of aggregators | 394, **396**, 485 | 303, 390, **368** |
| Of their event loops | not reported | 37, 50, **43** |
| Of their download threads | not reported | 153, 194, **188** |
| Of their upload threads | not reported | 17, 21, **20** |
| Of their handshake threads | not reported | 6.7, 8.7, **8.0** |
| Of their other threads | not reported | 89, 116, **108** |
| Core-s of blob servers | 101, **106**, 120 | 54, 68, **65** |
| Core-s of etcd | 47, **54**, 55 | 26, 36, **32** |
| Sent up, with retries, GB | **21.9**, 21.9, 21.9 | 21.9, **21.8**, 21.7 |
| Downloaded, GB | 194, **194**, 193 | 195, 195, **195** |
| On-time updates counted, % | 99.3, **99.5**, 99.5 | **98.7**, 99.0, 98.4 |
| Updates refused as stale | **148**, 156, 139 | 185, 162, **184** |
| Receipt p50, s | **0.90**, 0.89, 0.93 | 1.01, 1.03, **1.03** |
| Receipt p99, s | **1.67**, 1.66, 1.72 | 1.79, **1.85**, 1.85 |
| Close, s | 2.4, 5.3, **3.0** | 1.7, 2.5, **2.1** |
| Uploads open at the kill | **51**, 33, 51 | 38, **48**, 54 |
| Their receipt p99, s | **6.1**, 1.9, 11.6 | 6.1, **9.0**, 9.6 |
| Longest gap between receipts after the kill, s | **1.7**, 1.6, 1.7 | **1.6**, 1.6, 1.6 |
| Largest process, GB | 1.2, 1.1, **1.2** | 1.1, **1.1**, 1.2 |
| A storage node's disk at its fullest, GB | 2.8, **2.7**, 2.7 | **1.7**, 1.6, 2.0 |
| The vCPUs' wait for the host, s | **8**, 106, 7 | 0, 55, **2** |

By the medians the round costs 0.83 of what it did, against a target of 0.55. The pairs give 0.71, 0.89 and 0.70. The host's load changed between the runs: in 0.3.0's second, every part cost about
a quarter to a third more than in its first. The receipt p99 is within its target of 2 s. It is worse than in 0.2.0, as is the share of on-time updates counted.

Three earlier pairs, at `2380799`, took 543, 1,131 and 552 core-s for 0.2.0, and 433, 531 and 377 for 0.3.0. Their medians give 0.78.

### Flat out

Updates a second are those counted, over the whole round with its close. Each release runs its own load generator. The long round ran after the short one in each of 0.3.0's turns, and 0.2.0 did not run it.

```sh
layerfold bench --lean --tls --json --phones 12000 --senders 900 --processes 14 --aggregators 4 --seed 1
layerfold bench --lean --tls --json --phones 50000 --senders 1100 --processes 18 --aggregators 10 --seed 1
```

| Lean | 0.2.0, 12,000 phones | 0.3.0 (`3af63ad`), 12,000 | 0.3.0, 50,000 |
|---|---|---|---|
| Updates a second | 414, **453**, 474 | 591, 673, **621** | 877, 812, **855** |
| Server core-s a GB | 5.61, **4.65**, 4.46 | 3.99, 3.64, **3.78** | **4.42**, 4.42, 4.22 |
| Core-s of aggregators | 243, **196**, 188 | 168, 153, **158** | 772, **766**, 734 |
| Of blob servers | **25.6**, 25.7, 24.2 | **20.9**, 19.8, 21.8 | **94.7**, 102.0, 93.6 |
| Of etcd | 14.5, **12.5**, 12.5 | 12.3, 10.6, **11.2** | 66.8, **65.2**, 65.0 |
| Of the load generator | 163, **146**, 137 | 124, 113, **118** | 527, 554, **527** |
| Sent up, with retries, GB | 55.2, **54.1**, 52.0 | 52.2, **52.1**, 52.1 | 220, 222, **222** |
| Receipt p50, s | 2.9, 3.1, **2.9** | 3.5, 3.1, **3.1** | 3.8, 4.4, **4.0** |
| Receipt p99, s | 6.5, **5.7**, 5.6 | 6.1, 5.4, **6.0** | 6.9, **9.3**, 9.5 |
| Close, s | 1.8, 1.7, **1.8** | 1.4, **1.3**, 1.3 | **2.1**, 2.0, 2.3 |
| Largest process, GB | 2.0, **2.0**, 2.0 | 2.1, **2.1**, 2.2 | 2.1, **2.1**, 2.1 |
| The vCPUs' wait for the host, s | 22, **2**, 1 | with the next column | **33**, 45, 4 |

The target of 1,000 was missed, and [the journal](flat-out.md) says what is in the way. On four aggregators, the servers' cost is 0.81 of what it was. Their receipts are a little slower.

Another machine of the same kind ran float32 and Flower. Flower took 30 MB updates in each of 0.2.0's turns, and 4.2 MB in each of 0.3.0's.

```sh
layerfold bench --tls --json --phones 3000 --senders 96 --processes 10 --seed 1
python benchmarks/flower_round.py --tls
python benchmarks/flower_round.py --tls --update-bytes 4240000 --phones 448
```

| float32 | 0.2.0 | 0.3.0 (`c1efbed`) |
|---|---|---|
| MB/s | **3,929**, 3,855, 3,932 | 4,808, 4,659, **4,748** |
| Server core-s a GB | 2.17, 1.93, **1.93** | 1.84, 1.86, **1.85** |
| Core-s of blob servers | 13.0, 13.2, **13.0** | **11.3**, 11.2, 11.3 |
| Receipt p99, s | **3.9**, 3.8, 4.1 | 4.0, 4.2, **4.0** |
| Close, s | 1.7, 1.8, **1.8** | **1.3**, 1.3, 1.3 |
| Largest process, GB | **1.9**, 2.0, 1.9 | 2.2, 2.1, **2.1** |

| Flower 1.42, after a round of warming up | Second round | Third | Fourth |
|---|---|---|---|
| 64 updates of 30 MB: MB/s | 217, **628**, 650 | 740, **863**, 941 | 737, **874**, 948 |
| Core-s a GB | 6.33, **2.56**, 2.43 | 2.20, **2.04**, 1.88 | 2.20, **2.09**, 1.83 |
| Memory, GB | 6.8, **6.8**, 6.9 | 7.0, **7.0**, 7.1 | 7.1, **7.1**, 7.2 |
| 448 updates of 4.24 MB: MB/s | 542, **542**, 565 | 558, 546, **547** | 352, **478**, 516 |
| Core-s a GB | 3.10, **3.06**, 2.98 | 2.87, 2.96, **2.95** | 4.00, **3.24**, 3.01 |
| Memory, GB | 6.9, **6.8**, 6.8 | **9.1**, 9.0, 9.1 | **9.6**, 9.5, 9.6 |

Against Flower's best round of each run, float32 moves 5.4 times the bytes a second at 0.90 of the cost a GB. Four lean aggregators move 4.7 times the bytes at 1.3 times the cost.
Flower's server is one process, pinned to four cores, and used 1.4 to 1.8 of them. FedAvg has no 4-bit format, so its small updates are equal in bytes and hold a seventh of the values.

### More storage nodes

Every server is a network namespace with a link of 100 Mbit/s and 1,500-byte packets, and there are 24 aggregators. The model is a tenth of the size, so that link
carries as many lean updates as 1 Gbit/s does at full size. It needs iproute2. Release 0.2.0 ran a copy of the same script, with `--nodes 5`.

```sh
python -m benchmarks.scale_out --json --nodes 5 15 --phones-each 250 --seed 1
```

| | 0.2.0, 5 nodes | 0.3.0 (`6fb8681`), 5 nodes | 0.3.0, 15 nodes |
|---|---|---|---|
| Counted in each run | 2,500 | 2,500 | 5,000 |
| Updates a second | 32.3, 35.6, **32.6** | 63.7, 60.0, **61.1** | **154.4**, 155.7, 153.3 |
| Round, s | 120, 114, **117** | 48, **49**, 50 | **44**, 43, 44 |
| Receipt p50, s | 17.0, 14.9, **16.3** | 8.9, **9.1**, 9.1 | 3.4, **3.5**, 3.5 |
| Receipt p99, s | 34.6, 39.1, **39.0** | **21.1**, 21.1, 18.4 | 9.1, **7.9**, 7.1 |
| Close, s | 14.1, **13.7**, 13.5 | 3.7, **4.0**, 5.0 | **3.4**, 3.0, 4.2 |

Five nodes carry 1.9 times what they did, against a target of 1.6. Fifteen carry 2.5 times what five do, against 2.2.
The rate is taken over the middle three fifths of the receipts. The waits are long because 576 phones are always let in at once, whatever the links carry.

## Release 0.2.0 only

Nothing below was measured again for 0.3.0. The machines were of the same kind unless stated, and every command also has `--tls --json`.

### Ten minutes

`layerfold bench --paced --lean` and `layerfold bench --paced --processes 6` ran side by side, each pinned to 16 of the 32 processors. Release 0.1.0 was not run again: it counted 345 phones.

| | Lean | float32 |
|---|---|---|
| Counted | 5,000, 5,000, 5,000 | 5,001, 5,000, 5,001 |
| Round, s | 502, 450, 457 | 550, 514, 501 |
| Core-s of aggregators | 440, 408, 390 | 1,496, 1,400, 1,351 |
| Of blob servers | 110, 103, 99 | 197, 188, 180 |
| Of etcd | 56, 47, 46 | 63, 54, 51 |
| Sent up, with retries, GB | 21.7, 22.0, 21.7 | 155, 157, 159 |
| Downloaded, GB | 194, 196, 194 | 943, 953, 960 |
| On-time updates counted, % | 99.3, 99.5, 99.7 | 99.4, 98.6, 98.1 |
| Receipt p99, s | 1.71, 1.77, 1.68 | 3.21, 3.15, 2.97 |
| The same for the uploads open at the kill | 9.2, 10.1, 4.4 | 13.2, 3.8, 17.2 |
| Close, s | 2.5, 2.4, 2.5 | 2.2, 2.3, 2.5 |
| Largest process, GB | 1.2, 1.2, 1.1 | 2.4, 2.4, 2.4 |
| An aggregator's scratch disk, GB | 0.1, 0.1, 0.1 | 4.8, 5.0, 4.5 |

Alone on the machine, one more lean round took 525 core-s, with a receipt p99 of 1.6 s and a close of 2.3 s.
With AVX-512 (Zen 5), one more pair ran side by side on a partly shared machine. The lean round took 455 core-s, with a receipt p99 of 1.7 s, and the float32 round 1,168, with 3.1 s.
On a machine at a load of about 50 with AVX-512, an earlier commit's lean round took 431 core-s. When that machine's disk later filled up during a pair of rounds, both
were still verified, but their receipt p99 was 44 and 118 s, the float32 round counted 95% of its on-time phones, and its aggregator reached 3.5 GB.

### Flat out, against 0.1.0 and Flower

Release 0.1.0, Flower and 0.2.0 took turns. The first has 3,000 phones and the last 5,000. The rows *float32* and *Lean* are of 0.2.0.

```sh
layerfold bench --phones 5000 --senders 96 --processes 10
layerfold bench --lean --phones 20000 --senders 900 --processes 14 --aggregators 6
python benchmarks/flower_round.py --tls --rounds 2
```

| | Core-s a GB | MB/s | Receipt p99, s | Close, s | Largest process, GB |
|---|---|---|---|---|---|
| 0.1.0 | 3.60, 3.25, 3.15 | 1,036, 1,132, 1,167 | 4.8, 4.4, 4.5 | 1.9, 2.1, 1.9 | 2.3, 2.3, 2.2 |
| Flower's second round | 3.29, 2.48, 2.43 | 439, 625, 648 | | | 6.9, 6.9, 6.8 |
| Flower's third round | 2.14, 1.87, 1.97 | 727, 942, 904 | | | 7.0, 7.0, 7.0 |
| float32 | 1.87, 1.84, 1.91 | 4,219, 4,155, 4,030 | 3.9, 3.9, 4.1 | 1.8, 2.4, 2.2 | 2.3, 2.2, 2.2 |
| Lean | 5.37, 5.02, 4.93 | 2,210, 2,338, 2,445 | 7.0, 7.5, 7.3 | 1.8, 2.2, 2.0 | 2.0, 2.0, 2.0 |

The lean rounds counted 524, 555 and 579 updates a second. Their servers used about 12 cores and their phones 7.

With `--phones 2500 --processes 8`, which has fewer senders, the two releases took turns again. The receipt wait is the one figure that got worse.

| | Core-s a GB | MB/s | Receipt p99, s | Close, s |
|---|---|---|---|---|
| 0.1.0 | 3.85, 3.12, 3.43 | 950, 1,159, 1,077 | 3.1, 3.0, 2.7 | 1.9, 1.9, 1.8 |
| float32 | 1.90, 1.91, 2.04 | 3,310, 3,077, 3,136 | 3.6, 3.7, 3.7 | 1.5, 1.8, 1.8 |

### Too many bytes

One aggregator with three cores and one download thread carries about 670 float32 phones in this two-minute round. The four runs shared the machine.

```sh
layerfold bench --paced --speed 5 --phones GOAL --check-ins 40 --aggregators 1 --storage-nodes 3 \
    --aggregator-set threads=1 --aggregator-cores 3 --kill none --processes 3
```

| Goal | Counted | Downloaded, GB | On-time phones counted | Longest answer, s | Normal again after, s |
|---|---|---|---|---|---|
| 600 | 585 | 114 | 99.0% | 0.6 | 0.0 |
| 1,400 | 632 | 124 | 98.1% | 0.8 | 0.0 |
| 2,100 | 674 | 129 | 100% | 0.6 | 0.0 |
| 7,000 | 582 | 125 | 100% | 0.8 | 0.0 |

### Too many requests

One aggregator with two cores serves about 1,400 check-ins a second on new connections. A *dropped* connection was closed before its handshake. None went unanswered for 3 s.

```sh
layerfold bench --paced --lean --model small --speed 10 --phones 1000 --check-ins 10 --aggregators 1 \
    --storage-nodes 3 --aggregator-cores 2 --flood RATE --kill none --processes 1
```

| A second | Served | Refused | Dropped | Counted | On-time phones counted | Longest answer to a probe, s | Normal again after, s |
|---|---|---|---|---|---|---|---|
| 3,000 | 1,370 | 584 | 1,024 | 781 | 100% | 0.9 | 0.0 |
| 6,000 | 1,380 | 345 | 4,275 | 708 | 100% | 0.9 | 0.0 |
| 9,000 | 1,395 | 157 | 7,447 | 654 | 100% | 1.0 | 0.0 |
| 24,000 | 1,267 | 0 | 22,732 | 525 | 99.8% | 0.9 | 0.0 |

The flood's phones have real tokens, and waste the invitations that they win.

### A model ten times the size

`layerfold bench --lean --model large --phones 400 --senders 16 --processes 6` took 87 s and 264 core-s, of which the blob servers had 117.
The receipt p99 was 36 s, the close 26 s and the largest process 6.5 GB. That is one run, with five storage nodes on one disk.

## Check-ins, in 0.3.0

One aggregator answered 5,000 check-ins a second on new TLS connections, beside 2,000 open uploads, and none waited 3 s. The median receipt went from 0.54 to 0.70 s.
The check-ins of a fleet of 2 million that comes back when told cost 41 core-seconds a round, in one run. In a simulation, the signature checks of 0.4.0 made a check-in 1.4 to 1.8 times as dear.

## The operator's commands

The table is of release 0.1.0. `python benchmarks/operator_commands.py`, with three storage nodes on one 32-core AMD EPYC virtual machine and one disk.
These are seconds of wall time from single runs, at a load average of 20 to 75 from other work. About 0.4 s of each is Python's imports.

| Model | `init` | `status` | `export` | `backup` | `backup` again | `restore` |
|---|---|---|---|---|---|---|
| 1 MB | 0.6 | 0.4 | 0.6 | 0.7 | 0.6 | 0.7 |
| 180 MB | 1.0 | 0.4 | 1.0 | 1.0 | 0.6 | 0.9 |
| 1.8 GB | 3.8 | 0.5 | 3.1 | 4.7 | 1.1 | 3.9 |
| 120 kB, after 1,000 versions | | 0.6 | 0.6 | 10.6 | 4.5 | 5.6 |

At 1.8 GB, `export` peaks at 1.2 GB of memory, and `init` at 2.7 GB, of which 1.8 GB is the mapped checkpoint. In an
outage `status` takes up to 8 s, because it waits for the silent servers.

## Storage nodes

`python -m benchmarks.storage tls logs idle`, with five nodes on loopback and mutual TLS. These are single runs, side by side with 0.2.0, on a 32-core AMD EPYC machine
at a load average of about 40, which inflates them. [The journal](coded-storage.md) has what else was tried.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Core-s per GB of sums stored: sender, nodes | 2.30, 2.04 | 2.79, 2.99 |
| Core-s per GB of sums read: reader, nodes | 1.87, 1.46 | 1.14, 0.96 |
| Core-s for a lean round's 800 commits: sender, nodes | 46, 53 | 68, 95 |
| One such commit, until synced | 71 ms | 88 ms |
| Five idle nodes, core-s in ten minutes: nodes, etcd. The two were separate runs. | 4.0, 15 | 12.2, 23 |

The sender now also [checks its parity](bugs/parity-was-never-checked.md), which on five nodes took the cutting of 30 MB from 6.8 to 14.5 core-ms.

The rest are single runs of 0.1.0 on a busy machine, which inflates times and core-seconds.

| What | Measured |
|---|---|
| From the etcd leader's death or pause to the next write | 1.2 to 1.8 s in 10 trials |
| Restart of a node that holds 2.1 GB, until ready | 0.9 s |
| Refill of those 2.1 GB | 3.9 s, 3.8 core-s, 219 MiB |
| Restart, and refill, with 1,000 small versions in 19,000 files | 4.5 s, and 11 s |

A node's memory was 62, 65 and 67 MB at 1,000, 2,000 and 3,000 versions of seven layers. With five or more nodes, one that restarts while
another is cut off rejoins as an etcd learner, which takes about ten seconds longer.

# Targets for speed on one machine, with TLS

The runs are in [the earlier figures](earlier-figures.md). They had processors without AVX-512, and the targets were estimated for ones with it.
That explains only part of the gap: with AVX-512, single paced rounds took 455 and 1,168 core-s.

| Target | Measured | |
|---|---|---|
| Paced float32: 97% of on-time updates, close 3 s, under 3 GB | 98.6%, 2.3 s, 2.4 GB | Met |
| Paced float32: 800 core-s, receipt p99 2 s | 1,643 and 3.1 s | **Missed** |
| Paced lean: receipt p99 2 s, 23 GB up, 200 GB down | 1.7 s, 21.7 GB, 194 GB | Met |
| Paced lean: 250 core-s | 559 | **Missed** |
| Flat out, half of Flower's core-s a GB | 0.95 of it. Release 0.1.0 took 1.65. | **Missed** |
| Flat out, 5 times Flower's MB/s | 4.6 times. Release 0.1.0 reached 1.25. | **Missed** |
| 1,000 lean updates a second | 555 | **Missed** |
| A model ten times the size: close 10 s, receipt p99 3 s | 26 s and 36 s | **Missed** |
| Overload: 80% of peak goodput, 90% of on-time phones, an answer in 3 s, normal in 5 s | 86%, 98%, 1.0 s, at once | Met, in one run each |
| Uploads move within 10 s of a kill or a silent loss | 0.7 s and 9.7 s. A frozen process takes 15 s. | Met |

A profile of all servers in paced rounds, on another machine, gave these shares. The lean round's cost is mostly not bytes: storage and etcd alone take 150 core-s.

| | Download threads | Python's interpreter | Upload and handshake threads |
|---|---|---|---|
| Lean | 27% | 25% | about 4% |
| float32 | 49% | 12% | about 7% |

Next, by size: fewer copies in a download (kernel TLS would remove two, and this kernel has none); check-ins answered without aiohttp, since the bench makes three times those of a fleet that comes back when told; and
fewer checkpoints of sums in a lean round. The float32 receipt wait probably comes from `busy_commit_interval_s` or from the flush of 180 MB of sums on the one disk. We did not find out which.

Under a flood of handshakes, most "answers" are a closed connection. The round's count falls from 781 to 525 as the flood grows eightfold, partly because its phones take invitations.

Flower does no hashing, checking, sealing or storing. The target assumed that all of those cost little beside TLS, but without TLS they alone came to about 0.9 core-s a GB on this kind of processor.

## Release 0.3.0

| Target | Measured | |
|---|---|---|
| The lean round at 0.55 of 0.2.0 | 0.83: 464 core-s against 556, in three pairs that give 0.71, 0.89 and 0.70. Three earlier pairs gave 0.78. [TLS alone is most of the target](floor-of-a-round.md). | **Missed** |
| 1,000 lean updates a second | [855](flat-out.md), in a round of 50,000 on ten aggregators. With 12,000 on four, 621 against 453 in turns. | **Missed** |
| The fleet's check-ins, 50 core-s | 51.5, where 0.2.0 took 36 | **Missed** |
| float32 flat out | 1.85 core-s a GB against 1.93, and 4.7 GB/s against 3.9. That is 0.90 of Flower's cost, at 5.4 times its rate. | Better |

The cheapest round, of 383, divided into downloads 153, the aggregators' working threads 89, blob servers 54, the event loops 37, etcd 26, uploads 17 and handshakes 7.
[The loop and the downloads](waking-cold.md), [pieces](coded-storage.md) and [etcd](ledger-machines.md#etcds-own-timers) have what each change gained.

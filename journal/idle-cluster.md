# What an idle cluster costs, and why not a third

## The problem

Five nodes and two aggregators, with TLS, a model and no phone, took 49 core-s in ten minutes. That is a sixth of a busy round. The aim was a third of it, with no fault noticed later.
**It was missed: we reached 0.80.** etcd alone takes half of the old figure, and no setting that we tried moves it.

## The roofline

The work is nothing, and the cost is waking with cold caches: 0.27 ms for a Python thread that makes four `stat` calls, and about 0.14 ms for each of etcd's 300 wake-ups a second.
Fencing within 2.5 s needs a confirmed write from each aggregator every 1.5 s. `/readyz` within 12 s needs its look at the nodes every 3 s. With etcd as it is, we estimate a floor near 32.

## What each change gained

`experiments/idle_cluster.py`, four clusters side by side on two cores of a busy Zen 5 virtual machine. Core-s in ten minutes, as the mean and range of six spells of 30 s:

| | All | Aggregators | Nodes | etcd |
|---|---|---|---|---|
| Release 0.4.0 | 49.3 (47.9 to 50.5) | 7.9 | 16.4 | 25.1 |
| Before this work | 51.4 (50.0 to 53.9) | 7.9 | 18.3 | 25.2 |
| With [the thin client](thin-ledger-client.md) | 46.4 (44.5 to 47.9) | 5.6 | 15.5 | 25.3 |
| **Also fewer wake-ups in the nodes** | **39.6** (36.5 to 42.2) | 5.6 | 10.4 | 23.7 |

The nodes went from 155 wake-ups a second to 45. We timed each of a node's callbacks to choose these, and measured their gain only together:

| Before | Its callbacks, ms in 30 s | Now |
|---|---|---|
| Twice a second the loop sent a thread to see whether `data_dir` had moved. | 17, and about 10 for the trips | One thread looks as often, and tells the loop only of a change. |
| Twice a second it copied the supervisor's trouble, of which there was none. | 4 | It waits for a failure. |
| Four chores each slept 2 s from their own last end. | | They share a tick. |
| The listener woke every second for silent callers. | | Only while there are any. |
| The probe of the disk took two trips to a thread. | | One. |
| Every answer to a health check parsed the node's certificates. | | The dates are kept. |

A shared tick has a trap. A chore that is due "10 s after the last" then misses its tick by a millisecond, and comes after 12. Two had to be given a little slack.

A prototype had instead made such checks four to eight times rarer. It gained 4 core-s, and noticed faults later.

## etcd

We expected Raft's heartbeats to be most of it. **They are not.** Side by side, on cores that tests shared:

| etcd's core-s in ten minutes, in two spells | | |
|---|---|---|
| As it is | 25.8 | 25.1 |
| The database synced every 10 s, compaction every 5 minutes, `GOGC=400` | 26.0 | 25.0 |
| A heartbeat every second, which makes a failover five times as long | 23.8 | 23.7 |

By goroutine, from `perf` and the binary's line table:

| | % |
|---|---|
| Go's scheduler and monitor | 20 |
| Raft, its streams and the log | 26 |
| The HTTP server, the JSON gateway and gRPC | 20 |
| TLS handshakes, which fit its prober's calls to each peer, each on a new connection | 15 |
| Applying entries, and the database | 6 |
| Garbage collection, and the watchers' loop | 2 |

So what is left to gain is in fewer calls, of which two in three are [confirmations](thin-ledger-client.md#not-built), and in etcd's source.

## Our own mistake

The first script summed each live thread's time. A thread that ended took its whole life's time out of the sum, and one spell showed the nodes at 5.2 where they cost 15. It now reads each process's clock.

## Not measured

Off loopback, `storage/pacing.py` has a thread that wakes five times a second in every server that has sent a blob. At 0.27 ms that is 6 core-s more for seven servers.

# What an idle cluster costs, and why not a third

## The problem

Five nodes and two aggregators, with TLS, a model and no phone, took 49 core-s in ten minutes. That is a sixth of a busy round. The aim was a third of it, with no fault noticed later.
**It was missed: a first pass reached 0.80, and [a second](#the-second-pass) 0.47.** Five etcd members that nobody calls take 0.3 of the old figure by themselves.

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

## The second pass

### The floor

`experiments/etcd_floor.py`: bare members with no call at all, side by side on three cores. Two runs, of 20 and 16 s:

| | Core-s in ten minutes | Wake-ups a second |
|---|---|---|
| Five, as a node starts them | 16.2, 14.7 | 247, 238 |
| Three | 6.8 | 123 |
| Without TLS | 10.4, 9.4 | 236, 220 |
| TLS 1.2 | 14.1 | 236 |
| `GOGC=400`, and then with no shrinking of stacks or preemption either | 15.5, 14.3 | 247, 226 |
| **Timer slack of 100 ms**, from 50 | 14.0 | 178 |
| 200 ms, which is a whole tick, so ticks could be lost | 11.8 | 105 |
| `raft-read-timeout=30s`, which leaves a dead stream unnoticed six times as long | 14.5 | 232 |
| A heartbeat every second | 12.3 | 201 |

So **the floor was the whole target.** A third of it is TLS, most of that the prober's handshakes. We guessed that those used Go's post-quantum key exchange, but Debian's build has it off already.

### What each change gained

Each row adds to the one above. Means of three spells of 30 s, from three runs side by side with 0.4.0, which took 47.2, 47.0 and 43.3:

| | Run | All | Aggregators | Nodes | etcd |
|---|---|---|---|---|---|
| After the first pass | 1 | 38.5 | 5.2 | 10.3 | 23.1 |
| [gRPC](grpc-to-etcd.md), and [confirming at once](confirming-at-once.md) | 1 | 36.0 | 5.4 | 10.2 | 20.4 |
| **Dozing**, and no check of nodes that were just heard from | 1, 2 | 28.0, 27.9 | 1.7, 1.7 | 9.2, 8.2 | 17.2, 18.0 |
| A calm member glances every 30 s, not 10 | 2 | 26.4 | 1.7 | 7.4 | 17.2 |
| The watch on `data_dir` every 2 s, on the node's tick | 2 | 25.7 | 1.6 | 6.2 | 17.9 |
| Timer slack of 100 ms | 2, 3 | 23.2, 21.6 | 1.7, 1.5 | 6.0, 6.0 | 15.5, 14.1 |
| The last connection to a port is kept for ten minutes | 3 | **20.3** | 1.5 | 4.8 | 13.9 |

The rarer glance gained a third of what its profile had promised. It asks one of four others by chance, so connections now timed out between uses, and each glance paid for handshakes. The last row mends that.

Off loopback, the pacer's thread also woke five times a second for ever. It now sleeps once all is acknowledged. That gain was not measured.

### Dozing

90 s after its last request, an aggregator polls every 6 s, if its round is open and nothing is about to fall due. Its beat says so.

| What could go wrong | Answer |
|---|---|
| A round fills at one server while the leader dozes. | One that has work greets each whose beat says that it dozes, and that one polls at once. |
| They keep each other awake. | A greeting carries the time that its sender has left, and not a new 90 s. |
| A greeting cannot arrive. | One that is cut off from the others does not doze. If the cut is newer than the last greeting, it may be fenced once, holding no claim, and joins again. |
| One has died. | Alone, that takes up to 20 s to see. From a request on, it has the usual 3 s. |
| A key was revoked, or the round has moved. | An upload's first look waits for a read. Invitations always did. |
| `/readyz` within 12 s | That is what sets the 6 s, since a call may take 5. |

etcd's watch would do without greetings. But it is one member's word, needs a stream on our connections, and leaves the beats, which are the cost.
We first dozed after 60 s. A test that fences within 5 s after 70 s of silence then failed, and we chose 90 s and left that test alone. So that bound holds for 90 s after a request, and no longer.

### What is noticed later

| | Before | Now |
|---|---|---|
| A dead aggregator, with no request for 90 s | 5 s | 20 s |
| A member whose live keys differ, where no client's call has shown it. Or a second host at a calm member's address. | 10 s | 30 s |
| A disk mounted over an idle node's `data_dir`. Every write still looks for itself. | 0.5 s | 2 s |
| A member's other work behind a slow `fsync` | 0.1 s | 0.2 s |

In 20 trials each, writes resumed 1.5 s after etcd's leader was killed and 1.7 s after it was paused, on average, and 3.0 s at worst. 0.4.0 took 1.6, 1.6 and 2.9.
In one real doze, a request had both aggregators awake in 0.03 s. In the next, both failed `/readyz` 10.4 s after most members were paused.

### What is left

etcd is at its floor, and is two thirds of the rest. Only a change to its source would lower that: the prober, and the watchers' loop.
Several models would each poll every 6 s, which by the figures above is about 0.3% of a core each. They need to share one poll and one doze.

## In a real round

`layerfold bench --paced --tls --lean --cdn --seed 1`, once, side by side on three cores that tests also used. Both verified, in 435 and 437 s, with a receipt p99 of 3.4 and 3.2 s. The new side has every other change since 0.4.0 too.

| Core-s | 0.4.0 | Now |
|---|---|---|
| Nodes | 39.6 | 20.0 |
| etcd | 29.5 | 20.2 |

**That is 0.58, and the aim was a third.** Half of etcd's is its floor. The other half is a claim and a commit from each aggregator every 1.5 s, which five members sync.

What is left of a blob's cost is flat. Shares in %, from `perf` on `benchmarks.storage logs`:

| | The socket | Python | GMAC | XXH3 | The code, and its proof | Write, truncate and sync |
|---|---|---|---|---|---|---|
| The sender | 42 | 16 | 9 | 8 | 7, 9 | |
| The nodes, with their chores | 24 | 32 | 9 | 6 | | 11 |

The proof read rows as 64-bit words, and NumPy copies those that are not aligned. As bytes it takes 0.022 core-s a GB, from 0.037.

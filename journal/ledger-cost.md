# What etcd costs

In the first 5,000-phone round, etcd took 67 of 356 server core-seconds, and the blob servers 30. Six five-node clusters
then ran side by side, so that all met the same load (average 51 to 68 on 32 cores). One run each, all five members
counted, idle cost taken out of the other columns:

| etcd | Idle, core-s in ten minutes | ms a write, at 8 a second | at 60 | ms a read |
|---|---|---|---|---|
| 32 threads, heartbeat 150 ms | 69 | 16.7 | 10.3 | 5.4 |
| 2 threads | 63 | 15.7 | 9.3 | 4.5 |
| 1 thread | 49 | 11.2 | 7.1 | 3.4 |
| 2 threads, database synced every 2 s | 57 | 10.6 | 8.6 | 4.5 |
| 1 thread, every 2 s, `GOGC=400` | 43 | 7.6 | 6.6 | 3.8 |
| 1 thread, every 2 s, heartbeat 250 ms | 36 | 7.9 | 6.8 | 3.6 |

The cost is in waking threads, not in work. We took one thread, which `GOMAXPROCS` in a node's environment overrides, and
the 2 s interval, since the log and not the database makes a write durable. `GOGC` nearly doubled memory for no clear
gain. The heartbeat is 200 ms: etcd wants an election timeout of five heartbeats, and a longer one would not let writes
flow within about 2 s of a leader's death.

Every read wakes all five members, so the nodes' own poll, once a second, was about a fifth of the idle cost. Between
publications they now poll every 3 s.

[A later entry](bookkeepers.md) halves the calls again, and covers many aggregators. [Another](cost-of-waking.md) profiles an idle member, and raises the timer slack.

## Fewer calls

etcd still took 98 to 110 of the ten-minute round's core-seconds. We counted the calls of a short round at the real pace:
900 phones of the small model, 2 aggregators, five members, 140 s. Old and new ran side by side on a busy machine.

| Calls a second, whole cluster | Before | After | How |
|---|---|---|---|
| Claims | 6.3 | 1.4 | They wait for the next commit, unless 12 are waiting |
| Polls and phones' reads | 5.3 | 0.1 | Phones wait for the poll, unless 12 are waiting |
| Beats, which now carry the poll | 3.9 | 3.9 | |
| Commits | 1.3 | 1.1 | |
| Reads of the others' commits | 1.3 | 0.02 | The poll asks for each one's next commit before it is known to exist |
| Reads of claims | 0.3 | 0.07 | A retry's claim is read with the poll |
| Seats | 0.5 | 0.5 | |
| Storage nodes' reads | 2.2 | 2.2 | |
| **All** | 21.1 | 9.4 | |
| **etcd, core-s**, with the timer slack below | 18.2 | 7.9 | 78 and 34 for ten minutes, by arithmetic |
| The same with the disks in memory | 13.6 | 6.8 | |

The read of the live keys already went through the log, as a write that changed nothing. So it now carries the beat, and
reads on both branches of the beat's guard, since a fenced aggregator must still learn that it is. A beat goes alone only
if reads are slow or far apart. Otherwise a slow fetch of a manifest would get a sound server fenced.

Flat out, the count showed something that we had not expected. One phone in fifty sends its update twice. When it was
claimed elsewhere its batch failed, and every phone in the batch then made a read and a write of its own: 250 calls a
second with the small model. A failed batch is now retried as a batch, and those two kinds are 24 a second. Two
alternating pairs of 5,000 phones, with that day's other changes in the new side too:

| Small model, flat out | Before | After |
|---|---|---|
| etcd, core-s | 7.1, 7.2 | 2.9, 3.1 |
| Round, s | 17.4, 17.9 | 12.7, 12.7 |

One round of 30 MB updates took 5.6 core-s of etcd in 22 s, against 17 in 46 s.

### What waiting cost

- **Receipts for phones that lose their connection.** With commits 1.5 s apart, p99 was 2.5 s. Commits were on time, so
  it had to be retries. We guessed that they went to the other server, found no claim yet, and sent the body again. But
  the client stays: it was told `in_progress` and backed off past the commit. A retry now waits for the first attempt,
  and p99 is 1.5 s. The guess does hold behind a balancer that picks a new server for each request: the time in which a
  retry is told `not_received` grew from an eighth of a second to one commit interval.
- **Commands.** Three calls in a row would wait half a second each. So a server makes up to eight reads at once, and earns
  one back every 10 s.
- **Large bodies.** Three can fill an aggregator's memory without making a crowd, so the tally also sends claims by their bytes.

### The end of a round

In the simulation, with 100 seeds and 2 aggregators, from the commit that reaches the goal to the seal took 0.77 s on
average and 1.09 s at worst: one poll for the leader and one for the other. An aggregator now polls at once when its commit
makes the round due, and quickly from then on: 0.36 and 0.60 s. A killed aggregator is fenced after 2.5 s on average and
3.0 s at worst, as before.

### Not built

| Option | Why not |
|---|---|
| Decode only the keys that changed | The whole view decodes in 12 µs. A wrong guess. |
| Claims and commits carry the beat and the read too | At most 2.5 of 9.4 calls a second, about 6 core-s a round by arithmetic. Every writer would have to update the view. |
| Poll quickly once the open uploads could reach the goal | In a paced round that holds for most of a minute, to save a quarter of a second. |
| A longer poll for storage nodes | All their reads come to about 3 core-s a round, and repair would start later. |

## Timer slack

Five idle members were switched in 1,150 times a second, for 25 ticks and 40 messages. Go's monitor thread sleeps 20 µs at
a time whenever the process is awake. Linux lets a parent set how late its child's timers may fire. Bare clusters ran side by
side, in two runs, with five writes or reads a second:

| etcd | Idle, core-s in ten minutes | Switches a second | ms a write | ms a read | A write's median wait, ms |
|---|---|---|---|---|---|
| First run: as before | 19.0 | 1,158 | 5.0 | 1.8 | 3.1 |
| Slack 1 ms | 10.9 | 511 | 4.1 | 1.5 | 2.8 |
| Slack 5 ms | 10.6 | 432 | 3.8 | 0.8 | 2.4 |
| Requests sent to the leader | 19.4 | 1,191 | 5.1 | 1.6 | 2.1 |
| Heartbeat 300 ms | 13.1 | 786 | 5.8 | 2.7 | 2.3 |
| `SCHED_BATCH` | 19.9 | 1,206 | 4.8 | 2.0 | 2.2 |
| `GOGC=400`, no asynchronous preemption | 18.4 | 1,182 | 5.0 | 2.3 | 2.4 |
| Second run: as before | 21.5 | 1,152 | 6.3 | 3.3 | 3.3 |
| Slack 0.2 ms | 17.3 | 773 | 5.2 | 2.7 | 2.9 |
| **Slack 2 ms** | 13.4 | 480 | 4.2 | 2.3 | 3.2 |
| Slack 10 ms | 11.5 | 412 | 3.8 | 1.8 | 2.7 |
| 2 ms, heartbeat 300 ms | 11.4 | 423 | 4.3 | 2.5 | 2.6 |
| 2 ms, rare compaction, no gRPC keep-alive | 13.3 | 488 | 4.0 | 2.3 | 2.6 |
| 2 ms, `GOGC=400` | 12.5 | 448 | 4.1 | 2.3 | 2.6 |

We took 2 ms. The same thread hands etcd's one processor on when a goroutine blocks in `fsync`, so much more slack could
hold other requests up on a slow disk. Five idle nodes' etcd went from 27 to 16 core-s in ten minutes, and writes resumed
1.2 to 1.8 s after the leader was killed or paused, in ten trials.

## Failover

A write that a follower forwards to a dead leader is never answered. So the client does not wait for an error. Every
0.6 s it sends the same request to the next node too, takes the first answer, and stays with that node. A second copy can
only fail its guards, which callers must expect anyway. When every node is slow it [waits longer](full-storage-links.md).

## The intervals in full

- `commit_interval_s`: The least time between commits. Longer costs less, and delays receipts. In a round with an `invite_s` of 60 or more, updates that would take a fifth of this to store wait only a quarter of it.
- `busy_commit_interval_s`, `busy_updates`: The same once that many updates are waiting, unless no more are coming. Neither interval holds back a round's last updates.
- `poll_s`: How often the ledger is read. In the middle of a long round reads are up to three times as far apart, and at most 0.6 × `fence_after_s`. An invitation, `latest` and `release` wait for a read. In a crowd of check-ins, requests are heard this far apart.
- `fence_after_s`: An aggregator that is seen to be silent this long is fenced, or half a second later if it had announced a longer wait between reads. Until then its phones cannot be counted elsewhere.

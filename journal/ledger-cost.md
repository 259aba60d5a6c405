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

## Failover

A write that a follower forwards to a dead leader is never answered. So the client does not wait for an error. Every
0.6 s it sends the same request to the next node too, takes the first answer, and stays with that node. A second copy can
only fail its guards, which callers must expect anyway.

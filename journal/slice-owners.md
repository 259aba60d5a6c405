# Coded logs against slice owners

**Problem.** At 50,000 phones a round, 465 MB/s of updates must be made durable. There are two ways to stop every storage node from taking over half of that.

- **Coded logs.** Each aggregator stores what it received, cut into pieces. Storage takes in a fixed multiple of the uploads, so more nodes carry more.
- **Slice owners.** Each aggregator owns a slice of every layer. An update is scattered to all owners, and each stores its slice's sums. Storage then takes at most one model a commit, at any load.

On paper slices win on storage and lose on waits. `experiments/slice_owners.py` builds the traffic of both, on the real coded storage nodes, etcd and TLS. Sixteen aggregators have 100 Mbit/s each and
a model a tenth of Tallow's, so 110 updates a second is the pace of 50,000 phones on 1 Gbit/s. Nothing is folded, and nobody is admitted or steered. Each row is one run of 36 s on a machine with a load of 35 to 55,
and the fault comes at 12 s.

| Storage nodes, updates a second | Fault | Logs: receipts a second | wait p50, p99, s | Slices: receipts a second | wait p50, p99, s |
|---|---|---|---|---|---|
| 15, 110 | none | 111 | 1.4, 2.3 | 108 | 2.1, 2.9 |
| 15, 110 | one aggregator dead | 110 | 1.4, 2.2 | 106 | 2.1, 5.6 |
| 15, 110 | one aggregator on a fifth of its link | 107 | 1.4, 32 (**2.3** on the other fifteen) | **47** | 21, 42 (42 on the other fifteen) |
| 15, 220 | none | 210 | 5.7, 8.9 | 195 | 6.5, 20 |
| 5, 110 | none | **77** | 12, 24 | 127 | 2.1, 4.0 |
| 5, 14 | none | 14 | 0.8, 1.4 | 13 | 1.3, 1.6 |

The 127 is more than was offered because it includes a backlog from before the twelfth second. With logs, the slow aggregator's own phones are the tail, and admission can send them elsewhere. With slices there is no elsewhere.

**Slices do win where storage is short.** Five nodes carry the 50,000 phones that logs need fifteen for, and by the same arithmetic they would keep full pace with a minority down. Logs then shrink to what one node can take.

**We expected slices to win at twice the pace too, and they did not.** An owner receives its phones' bytes and as much again from the other aggregators, so its link fills at about 200 updates a second. Logs past their
capacity turn into sums, and get slower without stopping.

## Why logs

- One slow machine is the usual state of a fleet. It costs slices more than half of their receipts, and logs nothing that steering cannot mend.
- A death stalls every phone with slices, and only that server's with logs.
- The prototype flatters slices. An owner that has stored an update which another owner never got must be able to take it back, so it must keep the slices until the atomic commit is known. That is a log again, and a second commit protocol.
- At the customer's pace of today both store logs, and slices only add a hop.

Build slices if full pace must survive a lost site, or if storage machines cost far more than aggregators.

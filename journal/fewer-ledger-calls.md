# Fewer calls to the ledger, with many models

## The problem

With 32 models, commits, the ledger's client and polls were 628 of the loop's 3,557 µs a phone. [Joint calls](several-models.md) should leave a server two calls in each interval of 1.5 s: the claims, and the commits.
We logged every call of `layerfold bench --models 32 --dark --seconds 90 --phones 60000 --kill none`, and counted ten.

**A shorter run measures another mode.** A round is paced only with an `invite_s` of 60, which takes `--seconds 75` with `--models`, and 100 without. Our first run had 60, and showed 21 calls an interval, no joint write and no provisional claim.

## What the calls were

| Calls of a server in an interval | Cause | Change |
|---|---|---|
| 2.3 reads of commits | A visitor reads seldom, and asked only for each member's next commit. | A read asks for as many as can have landed since the last, if that one found any. |
| 3.3 polls | They went at a fixed moment, 0.15 s after the commits were due. A commit that took longer missed them, and its own model then polled as well. | The first commit that goes to the ledger takes along each poll that is nearly due, and the visitors that wait. If none comes, a poll goes after 1.75 s at most, as a committing model's did before. |
| 1.8 for claims | Each claim was read back, so a call held 60. One taken phone sent every model's claims again, each alone. | A provisional claim is read only if it is refused, so a call holds 120. The answer shows whose guard failed, and the others share one more call. |
| Two more, on the first model's leader | It looks at each model that phones ask for, every 3 s. | Those looks go with its next commit. |
| 0.9 for seats | A short round has as many as a long one. | None. |

**With 40 ms of delay no claim was provisional,** since that needed four commits of at most 0.5 s. So each model beat and read twice an interval. The limit is now 0.75 s. That is a part of a cure: in one such run with a kill, on four cores, a quarter of the claims were provisional, and we did not trace the rest.

## What a call costs

- etcd's messages were read and written in Python, behind three caches. `storage/_protobuf.c` now does the wire format, and knows nothing of etcd. The `protobuf` package would have been a new dependency for one message.
- A view decodes only the records whose bytes have changed. [An earlier entry](ledger-cost.md#not-built) timed a whole view at 12 µs. That was with warm caches, and in a round it was about 250.
- A commit checked its sums against its receipts by making each `Receipt` again from the columns. It now adds up the columns.

## What each publication cost

Both grew with the number of models, twice over: more publications, and more for each to pass over.

- An aggregator ran a full collection whenever any model's round had changed, even one that it only visits. Each held the loop for about 0.08 s, and one for 0.24 s, and they were 7% of it while rounds ended. It now follows only its own models' rounds, with at most 0.4% of its time.
- A node parsed the name of every file that it vouches for, which was half of its loop then. It now notes each file's model and round as it writes it.

## The whole

The command above, on four cores of a virtual Zen 5 whose other cores were full. That is 100 phones a second over four live aggregators, so work that goes by the clock weighs over three times what it does at the target's rate.
Both sides are one commit, with and without these changes, in turns. All six rounds verified. The changes were not timed one by one.

| | Before | After | Ratio of medians |
|---|---|---|---|
| *Mid-round, core-ms a phone:* event loops | 6.85, 5.90, 6.47 | 5.74, 5.79, 5.27 | 0.89 |
| etcd | 1.13, 1.04, 1.13 | 0.79, 0.88, 0.80 | 0.71 |
| Working threads | 0.53, 0.48, 0.45 | 0.41, 0.45, 0.39 | 0.86 |
| Nodes | 0.78, 0.70, 0.74 | 0.77, 0.72, 0.68 | 0.98 |
| Handshake threads, which did not change | 2.00, 1.76, 1.87 | 1.88, 1.80, 1.73 | 0.96 |
| All servers | 11.4, 10.0, 10.8 | 9.7, 9.8, 9.0 | 0.90 |
| *The whole run:* core-s | 161, 159, 149 | 143, 151, 143 | 0.90 |
| Receipt p99, s | 2.23, 2.18, 2.24 | 2.12, 2.31, 2.22 | |
| A server's calls in an interval, in other runs and before the leader's looks rode | 10.3 | 6.3, 5.6, 6.4 | |

By the handshakes, about four points of each ratio are the machine. **The aim was to halve this work on the loop, in etcd, in the threads and in the nodes, and it was missed in all four.**

## What stands in the way

- Each pair of a model and a member still makes a beat, a view and a commit in every interval. By the profile before these changes those were about half of this work on the loop, in pieces of under 2% of it each. Fewer would need a longer interval, or [one incarnation for all of a server's models](several-models.md#the-shape).
- The calls that are left beside the two are look-ups, which must not wait an interval, and seats.
- A node's cost is about 1.2 ms for each small file, half of it in the kernel. One file for all of a server's logs would be a new format.
- The 32 closes are about a fifth of so short a run: its last 25 s cost 57 core-s, which is twice the rate of its middle.

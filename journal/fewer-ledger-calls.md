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

**With 40 ms of delay no claim was provisional,** since that needed four commits of at most 0.5 s. So each model beat and read twice an interval. The limit is now 0.75 s.

## What a call costs

- etcd's messages were read and written in Python, behind three caches. `storage/_protobuf.c` now does the wire format, and knows nothing of etcd. The `protobuf` package would have been a new dependency for one message.
- A view decodes only the records whose bytes have changed. [An earlier entry](ledger-cost.md#not-built) timed a whole view at 12 µs. That was with warm caches, and in a round it is about 150.
- A commit checked its sums against its receipts by making each `Receipt` again from the columns. It now adds up the columns.

## What each publication cost

Both grew with the number of models, twice over: more publications, and more for each to pass over.

- An aggregator ran a full collection whenever any model's round had changed, even one that it only visits. Each held the loop for up to 0.24 s, and they were 7% of it while rounds ended. It now follows only its own models' rounds, with at most 0.4% of its time.
- A node parsed the name of every file that it vouches for, which was half of its loop then. It now notes each file's model and round as it writes it.

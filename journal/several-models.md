# Serving several models

## The problem

[Scopes](model-scopes.md) gave each model its own keys and blobs, and an aggregator could serve one. The aim was 32 models of 500 to 40,000 phones behind one address, at 1.3 times the cost of one round of as many phones,
with an idle model under 0.2% of a core, and with no model able to delay another.

## The shape

| Option | Verdict |
|---|---|
| A process for each model, behind a router | 130 MB and a set of threads each, and every upload would cross a second socket. |
| One incarnation for a server, with a round for each model inside it | One beat and one fence for all. But a commit in doubt retires the incarnation, so one model's trouble would cost every model a replay. Every guard and both model checks would change. |
| Each small model on one or two servers, and the others forward to them | The only option that removes the cost below at its root. It needs a second hop with its own promises about arrived bodies, a check-in that ranks models which live elsewhere, and moving models when a server dies. Not built. |
| **The same aggregator once for each model, on every server, sharing what can be shared** | Chosen. Nothing about a round changed, so the five promises hold for each model by the old arguments and the old tests. |

We had planned to leave idle models without an aggregator until a request came, with a shared read to find rounds that must close unasked. That was not needed: models that [doze](idle-cluster.md) on the same tick share one call.

The list of models moved under `live/`, where the first model's polls bring its revision along. A cluster of one model makes no call for it, and none of its calls is ever held back.

## What a model costs

A pair of a model and a server polls every 1.5 s, and claims and commits if it has even one update. So the cost follows the pairs, and not the phones.
These runs had 4 aggregators, 3 storage nodes, TLS and 95 updates a second, on four cores of a busy machine. Its speed drifted by a quarter, so each is also given over what the load generator used in the same 20 s. One run each, and each row adds to the one above.

| | Cores | Over the generator | A server's ledger calls, and its writes to nodes, a second |
|---|---|---|---|
| One model | 0.51 | 0.74 | |
| 32 models, with calls joined if they come within 125 ms | 1.59 | 2.26 | 11 for 34, and 35 |
| All commit and poll on one beat | 1.76 | 2.15 | 8 for 37, and 37 |
| Their small writes share a request | 1.50 | 1.87 | 8 for 37, and 9 |
| Folds under 1 MB stay on the loop | 1.54 | 1.80 | |

**Joint calls.** We expected to need etcd's nested transactions, and to teach them to the second opinion and to SQLite. One flat transaction with everyone's guards is enough. If it fails, nothing has landed and each is sent again alone,
which every caller already has to expect of a failover. A model whose own guard failed then goes alone for 3 s, so a flood of duplicates in one model does not keep failing the others' calls.

**A wrong guess.** We had computed that ledger calls were nearly all of a pair's cost, so that joining them would meet the aim. With four fifths of them gone, the loop's time is flat: for one server in 10 s, 370 ms went to asking
and confirming the ledger, 410 to beats and reading views, 350 to claims, folds and commits, and 150 to timers. Phones' own requests also took twice as long as with one model, 760 ms against 400, which we put down to cold caches and to ranking a third of the check-ins.
On a storage node, a log still costs its file, its `fsync` and its rename. A claim that does not also read would save about a tenth, by that profile, but the poll that it stands for would then race with the commit. We did not try it.

**Found by reading, before it showed.** A node listed all its sums and logs for each deletion and for each model's sweep. 128 quiet pairs keep up to 256 logs each. It now remembers the files that it wrote.

**Memory.** Each model had its own two tables of appointments, 16 MB in huge pages. One pair of tables for all took a server from 690 MB to 290.

## What an idle model costs

Dozing on one tick and sharing one call left an idle model at 0.37% of a core, over 4 aggregators and 3 storage nodes, against an aim of 0.2. We looked for a hot spot and found none.
Of the aggregators' loops, 13% went to making beats, 10% to reading views, and 33% to asking and confirming the ledger. So the only lever was how often a model polls.

What sets a doze at 6 s is `/readyz`, which must fail within 12 s of an outage. That is a fact about the server, and one model can find it out for all.
So models beside the first now doze for 24 s, and count as unready whenever the first is. If the first loses the ledger they all poll at once, and then every 6 s, since the fault may be its own.

| Cores, with 32 models and with one side by side, one run each on a busy machine | Aggregators | Storage nodes | etcd | % of a core for each model |
|---|---|---|---|---|
| Every 6 s, with a sampler in the 32 models' aggregators | 0.083, 0.006 | 0.021, 0.009 | 0.041, 0.015 | 0.37 |
| **Every 24 s** | 0.032, 0.007 | 0.018, 0.008 | 0.031, 0.017 | **0.16** |

The price: in a model that nobody calls, a dead aggregator is fenced after up to 50 s. From a request on it is still 3 s. Greetings are sent at the poll before they fall due, since one that came 24 s late would pass for a cut.
A model that is awake with no phone, in a round that is not paced, costs far more: 2.5% of a core in the same setting.

## Which model needs a phone most

| Measure | Verdict |
|---|---|
| The most places left | The largest model always wins, and a small language never gets its bilingual phones. |
| The furthest behind its schedule | Every round is on schedule until it is too late. |
| **The lottery's chance** | It is the share of its check-ins that a model must take to fill its places. A model that loses phones to another raises its chance by itself, so they balance. |

Only one model answers. Asking each in turn, and giving the soonest time, fails: each holds a phone to the time that it named, so the phone would be early at all the others, and barred there for good.
If no model has a place, the one with the shortest waits names the time.

## One model beside a flooded one

Links are measured as before, and a full one still takes a model that holds less than an even part. In a model of a link that moves 1,200 files, a model that asks for 300 gets over 250 of them beside a flood, and under 85 without that rule.
Our first rule, "under the mean of what is open", has no bound: of two flooded models one is always under it.

Memory goes in proportion to each model's least need. An even split would starve one large model beside 31 tiny ones. Older models reserve it first, so one that does not fit stays out and the process stays within `memory_gb`.

## At full size

One run each, alone on 32 cores, with 4 aggregators and 3 storage nodes. A first try, with both side by side, a faster pace and waves, overloaded the machine and gave no figure.

| 200,000 phones | Result |
|---|---|
| One model | Verified in 540 s, for 1,437 core-seconds, with a p99 of 2.3 s. |
| 32 models | On pace, at about 1.6 times the cores, until the kill. **It then never recovered:** 135,226 receipts in 650 s, 154 fences, and storage nodes at 5 cores in place of 0.3. |

Reading a log that is in pieces also listed the whole folder, which takes 10 ms with 15,000 files. The kill started 32 replays. We take it that those starved the commits, whose incarnations retired and needed replays in turn.
In a second such run, 83% and 90% of a node's samples were in that listing. So the fix above, which covered deletions and sweeps, had missed reads.

A node now keeps an index of that folder. Its first form still listed the folder for any sum that it lacked, which a node that has been down is asked for all the time. It now does so once a second at most. With only that change, the 32 models verified 200,329 updates in 596 s, and the worst p99 was 2.76 s. They cost 2,156 core-seconds, or **1.50 times** one model, on another machine of the same kind. The aim of 1.3 is missed.

Beside a flooded model of the Tallow shape (`benchmarks/flooded_model.py`), a small one's round took 82 s against 80 alone, with a p99 of 1.5 s against 1.6.

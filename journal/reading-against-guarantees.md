# Reading the code against what its foundations really guarantee

The fault tests inject what we thought of. This reading asked what etcd, asyncio and the kernel promise in fact, and
each mismatch was first shown by a failing test.

## A linearizable read is not always linearizable

etcd's own robustness tests found that a member which was paused can answer a read from before the pause
([etcd 20418](https://github.com/etcd-io/etcd/issues/20418), labelled for backport to 3.4, 3.5 and 3.6). Distributions
ship releases from before the fix. We never saw it on real etcd, so the stale answers below were injected.

We had believed that safety came only from comparisons inside transactions. Four decisions rested on a read alone:

| One stale read of | What happened | Test |
|---|---|---|
| the live keys, from the round before | The aggregator began a second tally under the same incarnation. Its commit replaced the first tally's sums, and the published total lacked acknowledged updates. | `test_ledger_going_back.py` |
| the members, from before a holder joined | The holder looked fenced, its claim was taken, and the phone was committed twice. | the same |
| the versions, from before the last one | A storage node took it for pruned, and deleted its files. | `test_stale_reads.py` |
| the sums, from before an incarnation joined | A storage node deleted live sums. | the same |

The options, of which the last was built first:

- **Demand a fixed etcd.** It would shut out the packages that Debian and conda-forge ship here, and would do nothing for a ledger that really goes back.
- **Make every read a write.** On five nodes a write costs about twice a read ([ledger-cost](ledger-cost.md)), and every poll would sync a disk.
- **Add a comparison to each decision.** That mends the four, and leaves the fifth for someone else to find. A sweep has no transaction to put it in.
- **Refuse any read older than an answer already had** (`storage/monotonic.py`). It costs nothing until it happens. The last row needs more, because its other fact comes from the disk and not from the ledger, so sums are swept only when two reads agree.

That left promise 2 open: a server that was itself behind could take the stale answer, and show a phone an older `latest`
than another server had. So one read, of the live keys, does now go through the log, with a delete of a key that never
exists. It is made at most six times a second by an aggregator in an open round.

Three old answers in a row mean that the ledger has really gone back, as after a majority is declared lost. An
aggregator used to carry on with receipts that the ledger no longer had. It now exits, which is simpler and surer than
emptying each of its caches. One that is cut off until the ledger's revision has passed its own would not notice, so the
manual says to restart them.

## asyncio collapses when descriptors run out

Uploads were bounded, and connections were not. When `accept` fails for lack of descriptors, Python 3.11 logs a traceback
for every place in the backlog (4,096 here) and sets as many timers to try again. With a limit of 256 and 300 idle
connections, an aggregator wrote 92 MB of log in about 20 s. Counting connections in the protocol would be too late, as
asyncio accepts a whole backlog before it makes one. So the listening socket itself closes any connection whose descriptor
is in the top eighth of the limit.

## A storage node swept a ledger that it could not read

Aggregators refused an unknown ledger format, but the sweep read only the fields that it needed, so that new settings
would not stop an old node. Given format 2 with its sums listed elsewhere, it deleted every live sum. It now checks too.

## Not changed

- etcd's space alarm is never cleared by Layerfold. The quota is 8 GiB, and the database stayed at 3.7 MB over 1,000 small rounds.
- Our safetensors reader is laxer than the library in three harmless ways: unknown fields, repeated keys and `-0`. The fuzzer now excuses only those, and also fails if we refuse a file of our types that the library reads. 300,000 mutants pass.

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

- **Demand a fixed etcd.** It would shut out the packages that Debian and conda-forge ship, and would do nothing for a ledger that really goes back.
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

## The second reading: the native transport, the commit log and the upgrade

Release 0.2 was read again: `support/wire`, the door and the bodies, both kernels, the storage client and node, and all of
counting and closing. Each fault below was first shown by a failing test or run. None was a memory error.

| Fault | Effect | Change |
|---|---|---|
| The rule for a layer's clip changed where no norm is known, and the clip is the unit of the sums. | After an upgrade in mid-round, committed updates were read at **an eighth** of their size in a layer that had never reached the quorum. In round 1 the clip went from 1 to 0.001. | A learning state of format 1 keeps the old rule. The fixture `cluster-0.1.0-new-layer` holds such a round. |
| So did the rule for weights in round 1. | Phones after the upgrade weighed 16, beside 496 and 720 before it. | The same. |
| While reading in batches, OpenSSL had a read-only buffer to write to. | It answers a TLS 1.3 key update when it reads a second one, and that cut the upload. Its alerts were lost too. | It gets a buffer for answers, which are sent after each batch. |
| An error on a link was final in both directions. | A storage node's reason for refusing a large write, such as a full disk, became "connection reset". | A read may follow a send that the peer hung up on. |
| New certificate files were noted before they had loaded. | One failed read, as for lack of descriptors, left the old certificate in use until it ran out. | They are tried until they load. |
| A node vouched for any file that it had written. | A copy that it had set aside as damaged counted towards a majority. | It does not. |
| A lost log was remembered for the whole round. | `status` advised giving up updates after another aggregator had replayed the log, or its disk had come back. | The replayer looks again, and the note is cleared. |
| `replace-seal-key` compared only the round. | It could land over a commit that it had not seen, or land twice. | It also compares the seal and each member's sequence. |

The first was hidden by the twin, which added up the receipts' own multipliers in the manifest's own unit, and so agreed
with any unit. It now checks that each multiplier belongs to the published clip. The other way to mend it was to store each
layer's unit with the round. That would guard against the next change of the rule too, but 0.1's rounds would still
need the old rule, so the format of the state does both jobs.

Key updates passed a first test, because a single one is answered only at the next write. Java, which sent many, found it.

### What was run

The C was built with `-fsanitize=address,undefined,float-cast-overflow`, and the transport also with `-fsanitize=thread`.
Python and OpenSSL were not instrumented. The only report was of a race planted to check the set-up.

- The tests of the transport, the aggregator, the blobs and the kernels: 229 under the first build and 87 under the second.
- curl, `openssl s_client` and Java sent and fetched 6 MB, directly and through a relay that cut the stream into pieces of 1 byte to 300 kB.
  They used TLS 1.2 and 1.3, ChaCha20, 512-byte records, padding and over 70 key updates on a connection. Every hash matched.
- No session could be saved for resumption. Renegotiation, TLS 1.1 and a stranger's certificate were refused with their alerts.
- 600 connections were cut, reset or given damaged records, and left no descriptor or handler. A trickled header was ended.
- 294 receives were cancelled in flight, and no buffer changed afterwards.
- 21,429 random updates, unaligned and with extreme, infinite and NaN scales, gave the same verdicts and exact sums in the plain, AVX2 and
  AVX-512 loops. 20,000 tensors went through both encoders.
- 600 storms with 1,843 ends and reverts, 629 replays and 16,605 acknowledged updates kept every promise. Ten of the kind are now a test.
- 0.1's clusters with `muon`, `adam` and `mean`, stopped in round 1 or 2, finished that round with right totals.

### Were the fault tests still as strict?

Guards were removed one at a time, and 100 storms were run for each.

| Removed | Storms that failed |
|---|---|
| The publisher's check of copies, which replaced the epoch in the reduce step's guard | 38 |
| reduce: round | 36 |
| publish: epoch, config | 9, 10 |
| replay: epoch | 1 |
| replay: logs, member, round | 0 |

A replay's epoch, logs and member now each have a forced interleaving, as does a redone layer. Its round has none: a
publication deletes the logs, so that guard is a second lock.

Five checks had become weaker, and were restored:

- Two sums "with the same bytes" no longer had them, since each is sealed with its own nonce.
- The history ignored `forbidden` and `bad_layout` in every round, and the twin took a NaN for zero in every round. Both now hold only for private ones.
- The test of a paused etcd leader no longer saw a question put to that leader's node.
- The tests of cut, silent and adjoining bodies had gone with the old transport.

As strict as before: the reduce step's guard, ended and reverted rounds, the losses that a test must opt into, the sums without a frozen
buffer (they are copied as they are sealed, under the fold's lock), shared folds, the shorter tokens, and the audit's choice of release.

### Known and left

- An aggregator that joins, claims and commits between `replace-seal-key`'s read and its write is not seen. The command says to stop them all first.
- A key update that must be answered while earlier records still wait for the socket ends the connection. The transfer resumes.
- A storage node gives each connection a thread, up to 1,024, before it has seen a certificate.

## Not changed

- Our safetensors reader is laxer than the library in three harmless ways: unknown fields, repeated keys and `-0`. The fuzzer now excuses only those, and also fails if we refuse a file of our types that the library reads. 300,000 mutants pass.

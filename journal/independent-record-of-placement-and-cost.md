# A record of requests under faults, after placement and the work on cost

A model that wrote none of the code tested each change as it landed, from `4a9f2b9f` to `49839a8d`. It listed the promises, recorded what clients sent and got back while servers failed, and held the records against the list.
No run broke one of the five promises. Three other faults were found. Two have been fixed, and one is open.

Everything ran as real processes on loopback, on four cores of a shared machine. So no figure here is a measure of speed. The scripts are in [`experiments/masked_storm/`](experiments/masked_storm/placed_storm.py).

## The promises

| Change | What is promised | Where | Judged by |
|---|---|---|---|
| All | An acknowledged update is in one round's total, once. A retry gets the same receipt, and no answer contradicts another. | [Guarantees](../docs/guarantees.md#the-promises) | The storms |
| All | Versions are immutable and only rise, also across a restore or a rescue. A layer changes only with Q phones. A stale upload is refused with a reason. | The same | The storms |
| Placement | Any aggregator answers any phone and any command, for apps of 0.6.0 too, and with no `url`. A wrong table, a move or a shut port costs only time. | [Architecture](../docs/architecture.md#placement), [operations](../docs/operations.md#placement) | The storms, `asked_of_a_visitor.py`, `dozing_homes.py` |
| Placement | A body that had reached any aggregator before a close is counted. | [Guarantees](../docs/guarantees.md#what-a-close-waits-for) | `arrived_at_a_visitor.py`, `given_up_in_an_outage.py`, `placed_check.py` |
| Provisional claims | Nothing new: a phone counts once, and its other bytes are a `conflict`. | [Guarantees](../docs/guarantees.md#where-the-promises-are-silent) | The storms, where 9% of phones send one body or two to two servers at once |
| Closes in turn, stepping aside | Every wait is bounded. An aggregator that keeps stalling sends phones elsewhere, and phones leave a silent one. | [Architecture](../docs/architecture.md#a-close) | The storms |
| Versions that nodes copy | A published version outlasts any minority of disks. A node that reaches no other gets it from the aggregator. | [Storage](../docs/storage.md) | `copied_versions.py`, `cut_link_slows_closes.py` |
| Suspended votes | Within a minute the others can start without a silent node, even with an old or empty disk. It returns with no command. Three of four start without the fourth. Nothing acknowledged is lost. | [Storage](../docs/storage.md#when-a-node-stays-silent) | The storms, `votes_walk.py`, `upgrade_then_votes.py` |
| The upgrade | The open rounds keep their receipts, masked ones and budgets included. | [The changelog](../CHANGELOG.md) | `upgrade_then_votes.py` |
| Masks | A private round does not wait for a dead holder. Only a bucket that is too small is dropped. No fault gives budget back. | [Masks](../docs/masks.md#stand-ins) | The storms, `stand_ins.py` |
| TLS records, the write path, checks in batches | Bytes arrive unchanged, and totals are the same to the bit. | [Protocol](../docs/protocol.md) | The storms, `copied_versions.py` |
| Runnable releases | The file follows trials, holds and rollbacks, lasts as long as its weights, and comes back from a backup. | [Models](../docs/models.md#a-runnable-model) | `runnable_release.py` |

## The storms

Each is `placed_storm.py`: TLS, nine key holders, and seven models, of which four are plain, one private, one masked, and one both. An eighth is added, used and deleted over and over.
An eighth of the phones are the Python client, and an eighth are that of 0.6.0. The rest speak HTTP themselves, and also hang up, resume, dawdle and send twice. Three in five of those ignore the invitation's `servers`.
Faults are aimed at a model's home, its standby, the first model's leader, or a server that is closing a round. An operator meanwhile ships, pauses, reverts and backs up.

| Seed | Commit | Kind | Receipts | Rounds | Faults | Over a minute | Cores idle |
|---|---|---|---|---|---|---|---|
| 7101 | `de1f1bea` | Aggregators fail | 4,411 | 206 | 9 | 1 | 42% |
| 7102 | `277d9d50` | No `url`. Silent nodes and holders, a restore and a rescue | 5,970 | 301 | 16 | 6 | 31% |
| 7103 | `b49c5791` | At closes, beside a crowd. Mostly cut links | 4,109 | 228 | 10 | 1 | 23% |
| 7104 | `42715086` | Five aggregators, four nodes. Every kind of server and disk fails | 3,591 | 198 | 50 | 1 | 15% |
| 7105 | `ddd9e4f9` | Six nodes, two silent at a time, while aggregators fail at closes | 4,478 | 253 | 18 | 4 | 40% |
| 7106 | `49839a8d` | Four nodes. Every kind of server fails, aggregators at closes and by stalling | 3,245 | 214 | 31 | 3 | 6% |
| 7107 | `49839a8d` | No `url`. Silent nodes and holders while aggregators fail, and a rescue | 3,849 | 239 | 20 | 5 | 43% |
| **All** | | | **29,653** | **1,639** | **154** | **21** | |

The last two ran on the last code. The cores were full for most of 7106, for two fifths of 7104, and for about a fifth of 7102 and 7103. 2,951 totals were recomputed to the bit.

Three checkers judged them, and none uses the product's code. `check_record.py` holds a record against the five promises. `core_check.py` also recomputes steps and scores. `placed_check.py` looks for bodies that came before a close, for long waits, and for refusals by sound servers.

The first caught each of eleven faults that were planted in the record of 7106. These were all the flags:

| Flags | What they were |
|---|---|
| Two of "privacy went back", in 7102 | The checker was wrong, as in [the last record](record-of-the-first-fixes.md). A restore's own version comes before `resume`, and the next was above every earlier one. |
| Rounds of over a minute | Each had a comparison, and so [waited as the manual says](../docs/guarantees.md#where-the-promises-are-silent), or lay across a rescue. |
| A maker's masked scores left out some phones, or were missing | Each that we looked up was a compared round in which under ten phones sent one kind of report, as [the manual says](../docs/masks.md). |
| Bodies that were sent before a close, and ended `stale` | One in 7105 led to the third find. Two in 7103 came beside cut peer ports, before the first find was fixed. One in 7103 was sent 1.1 s early while the cores were full, and its record is gone. [A visitor that is stopped for as long](experiments/test_starved_visitor.py) counted all 18 bodies that had reached its machine, and refused all 6 whose TLS handshake it had not begun. So that is the likely cause, and the guarantees allow it. The rest had heard `maker_full` or `overloaded`, never reached a server, or came again after the 10 s that a close waits. |
| A few check-ins heard "this server has not joined the cluster" | While a model moved, or for up to 10 s beside a cut peer port. They were told to try again. |
| The eighth model got no receipt in 7104 | The script sent it layers of the wrong size. |
| 27 versions were gone after the rescue of 7107 | Two disks of three were emptied, which is beyond the promise. All 27 came while the third node was frozen, or as it thawed. It had passed `/readyz` a second before, and **ready did not mean that it had their files.** No number was used again. |
| Two private models stayed paused after that rescue | `resume --last-version` was refused, and asked for `--spent` too, which the storm never gives. We gave it as the storm ended, and both resumed. No privacy setting had changed, so [the manual's table](../docs/privacy.md) led us to expect otherwise. It was [traced and fixed later](bugs/resume-asked-for-a-figure-that-the-ledger-had.md). |
| 22 of "lost" and "count", in eleven rounds of those two models | The last reading of their lists of receipts had failed, since a rescued model refuses makers until it resumes. All 203 receipts that uploads had got in those rounds were given again at the end. With the lists as read before the rescue, the first checker finds nothing. |

## The scripts

| Script | What it did | Result |
|---|---|---|
| `votes_walk.py` | Four random walks, on three, six, four and three nodes that suspend after 2 s: 206 faults, 81 old or empty disks, 21 suspensions. The last ran on the last code. | 4,120 writes. None was lost or acknowledged twice, and no read went back. After each calm all nodes were ready within 13 s, with no command. |
| `upgrade_then_votes.py` | Upgraded six models of 0.6.0 in mid-round. Then came a suspension, a power cut with a disk of 0.6.0, the replacement of a suspended node, and a rescue from one. | Every receipt stood until the rescue, and numbers rose after it. In a first run the emptied nodes still listed the replaced one in their settings, and the rescue was still waiting when we stopped it. |
| `copied_versions.py` | 22 closes on five nodes, with bodies of 16 MB in uneven TLS 1.2 and 1.3 writes. A node failed in most, and two disks were emptied as each was published. | Every file, range and total was right. |
| `stand_ins.py` | 15 rounds of a model with one maker, whose holder died, returned and froze. A stand-in died too, and aggregators and storage were killed. | Every round was applied, and no bucket was dropped. |
| `asked_of_a_visitor.py` | Cut and resumed uploads, bad requests, a revoked key, a deletion under load, `status` and metrics, at each aggregator. | As at a home, but for the metrics' age. With two homes, an upload that resumes at another server may start again from nothing. |
| `dozing_homes.py` | Two of three aggregators failed in a cluster that nobody had called for two minutes. | All six rounds closed, at most 22 s late. |
| `runnable_release.py` | A placed model's file through a trial, a hold, a rollback, retention, pruned backups and a restore. | Every aggregator gave the right bytes, and an app of 0.6.0 read each release. |

## Finds

Release 0.6.0 passes the scripts of all three.

| Find | How it showed | State |
|---|---|---|
| **[A close did not wait for a visitor that had passed nothing on before.](bugs/a-close-did-not-wait-for-a-lost-visitor.md)** | A whole body reached a visitor that was frozen or cut from its peers, 0.3 s before the round's last phone. It ended `stale`. | Fixed. All eight cases of `arrived_at_a_visitor.py` pass on the last code. |
| **One node that was cut from the others made a close take 19 s,** against 0.17 s in 0.6.0. | If that node got a version's first copy, every other node waited out its attempt to fetch it. | Fixed in `4d1676bd`. With each of five nodes cut in turn, the slowest close took 1.3 s. |
| **[A close does not wait for a body that was given up while storage was away.](bugs/a-close-did-not-wait-for-a-body-given-up.md)** | A placed model's deadline passed in the outage, and its home told a whole body to try again. The round was sealed as storage returned, and a retry 5 s later was `stale`. No receipt is lost. | **Open.** `given_up_in_an_outage.py` showed it for two of five placed models. |

Two smaller things came up. A visitor's `/metrics` can be 24 s old, which the manual now says. And on loopback an aggregator draws its port for peers at random, so `cut_peers` in `core_storm.py` had never cut that port, nor did the cuts of 7101. The rig now sets `peer_address`.

## Changed tests

| Change | Verdict, by reading |
|---|---|
| Seven tests of storage pin `suspend_vote_after_s` to an hour, and one switches off the wait of `nodes add`. | As strict for the cases that they set up. But none of them then covers the default, where two voters' ledgers differ and a suspended node returns to decide. |
| Five nodes that are rescued twice have two cases. | Stricter. The old case now demands one rescue fewer, and the new one keeps the old demand. |
| The observer of private turns points an invitation's `servers` at itself. | As strict. Every request is still noted. |
| The test of etcd's links steps through the lull. The test of advised commands expects two more refusals. Stored clusters reserve their former ports. | No assertion is weaker. |

## Not tested

- Real power cuts. A killed process keeps its unsynced writes, and the storms' disks are in memory.
- Separate machines, delay and loss on links, wrong clocks, and ledger nodes of their own.
- Load. The storms averaged under 15 receipts a second, so nothing here tries full queues, or closes of full-size models that wait for their turn.
- The phone library, a real ONNX model, hostile phones, and a holder of 0.6.0 beside new ones.
- The amount of the stand-ins' noise, and any attack on secrecy or on the TLS records.
- Backups in an object store, the chart, and the alert rules under Prometheus.
- `placed_check.py` and the scripts were not tried with planted faults. Three of the scripts did fail on real bugs.

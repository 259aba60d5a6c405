# A record of requests under faults, after rolling upgrades, pools and whitening

A model that wrote none of the code tested each change as it landed, from `c574deff` to `7edca576`. It listed the promises, recorded what clients sent and got back while servers failed, and held the records against the list. It also tried the gaps of [the last record](independent-record-of-placement-and-cost.md#not-tested).
No run broke one of the five promises. It found one race by reading, three untrue lines of the manual, and two gaps in tests. All six are mended or stated.

Everything ran as real processes on loopback, on three cores of a shared machine. So no figure here is a measure of speed. The scripts are in [`experiments/masked_storm/`](experiments/masked_storm/placed_storm.py).

## The promises

| Change | What is promised | Where | Judged by |
|---|---|---|---|
| All | The five promises, and that no answer contradicts another. | [Guarantees](../docs/guarantees.md#the-promises) | The storms |
| Bodies that were given up | A close waits for a body that a visitor turned away. | [Guarantees](../docs/guarantees.md#what-a-close-waits-for) | `given_up_in_an_outage.py`, `arrived_at_a_visitor.py`, `last_bytes.py` |
| Shorter closes, lent memory, rationed commits, kept connections | Nothing new. Totals are the same to the bit, a version outlasts any minority of disks, and apps of 0.6.0 take part. | The same | The storms, `copied_versions.py` |
| The cluster's line of closes | It affects only when a close begins, and every wait is bounded. | [Architecture](../docs/architecture.md#a-close) | Storm 8105 |
| Rolling upgrades | Rounds go on, and one can go back until `finish`. The old release then stays out. Backups, restores and rescues keep the format. | [Operations](../docs/operations.md#upgrading) | Four storms, `upgrade_pairs.py` |
| The upgrade from 0.6.0 | Open rounds keep their receipts. | [The changelog](../CHANGELOG.md) | `upgrade_then_votes.py` |
| Pools | Any number may leave at once, or be lost. | [Operations](../docs/operations.md#a-pool-that-follows-the-load) | Four storms |
| Whitening | Anyone can recompute a step from the manual. | [Formulas](../docs/reference/formulas.md#whitening) | `core_check.py`, which got the step from that page alone |
| Masks | No fault gives budget back, and only a bucket that is too small is dropped. | [Masks](../docs/masks.md) | The storms, `old_library_trial.py` |
| The tutorial | Its commands work as written. | [The tutorial](../docs/tutorial.md) | Followed word for word |

## The storms

Each is `placed_storm.py`, with [the same seven models, phones and operator](independent-record-of-placement-and-cost.md#the-storms) as before. Faults include each restart of an upgrade, and each aggregator that left its pool.

| Seed | Commit | Kind | Receipts | Rounds | Faults | Over a minute | Cores idle |
|---|---|---|---|---|---|---|---|
| 8101 | `c574deff` | Paced rounds, with 2,545 provisional batches of claims | 9,360 | 195 | 52 | 1 | 39% |
| 8102 | `f72950e9` | Faults at closes, beside a crowd | 4,739 | 223 | 36 | 2 | 36% |
| 8103 | `99fafd5f` | To the next release and back, a rescue, the finish, a restore | 5,394 | 253 | 81 | 0 | 29% |
| 8104 | `17dd9a58` | Three to seven aggregators, during an upgrade | 2,395 | 150 | 93 | 0 | 1% |
| 8105 | `1f2ab836` | The cluster has room for one close, and memory is short | 3,944 | 166 | 22 | 0 | 21% |
| 8106 | `ee54ea0d` | A pool, a rescue and a restore | 4,180 | 219 | 53 | 1 | 29% |
| 8107 | `8d5b3bea` | No `url`, paced (2,008 batches). An upgrade beside suspended votes and silent holders | 7,369 | 161 | 42 | 5 | 37% |
| 8108 | `0d7f6c6f` | Four nodes and a pool. Faults at closes, beside a crowd | 4,255 | 197 | 52 | 2 | 29% |
| 8109 | `63aeb370` | A pool, an upgrade and a rescue | 2,722 | 164 | 74 | 0 | 2% |
| 8110 | `7edca576` | Faults at closes, beside a crowd. One aggregator is dark for 136 s | 2,573 | 158 | 22 | 1 | 51% |
| **All** | | | **46,931** | **1,886** | **527** | **12** | |

Only 8110 ran on the last source. That differs from 8109's in the words of one reason for a wait. The three checkers use none of the product's code, and recomputed 3,209 totals to the bit.
The first checker caught each of eleven faults that were planted in the record of 8110. These were the flags:

| Flags | What they were |
|---|---|
| Rounds of over a minute | In 8101 the checker had not allowed for a deadline of 65 s, and now does. The others had a comparison, lay across a rescue or a restore, or are in the next row. |
| Two masked models had no version for over 100 s, in 8107 | Six holders were upgraded within one round, and another was then killed. The round waited for it, [as the manual says](../docs/masks.md#when-holders-fail). **So holders that all upgrade within one round leave that round with none to spare.** |
| Two masked steps were off by over 0.25, and eleven phones' parts by over 0.35, in 8107 | All were in that model's first whitened round. The checker cannot know the masks' rounding, and covariances of a single sample seem to magnify it: the phones' errors had a deviation of 0.15 there, and 0.04 in the rounds before and after. The largest was 0.49, where a missing phone gives 1. We left the limits as they were. |
| Bodies that were begun before a close, and ended `stale` | Most had heard `maker_full` or `overloaded`, or were begun beside a frozen or dark server. An app's record does not say which server it tried. **Four were not traced:** two in 8108, begun 0.2 and 1.1 s early, and two in 8109, begun 1.1 and 1.5 s early while every request took about a second. A storm notes when a request is begun, and not when its last byte leaves. So we wrote `last_bytes.py`, below, and [later traced such uploads](uploads-just-before-a-close.md). |
| One upload had no answer in 8 s, in 8103 | Most of storage was down for the rescue. We did not trace it further. |
| Two makers lacked a figure, in 8106 | A restore had taken that round. |
| A node exited, in 8107 | It had the previous release after the finish, and said so. |

## The last record's gaps

| Gap | Script | Result |
|---|---|---|
| The TLS records had not been tried by anyone but their author | `odd_records.py`, twice. It seals and opens every record itself, against an aggregator and a storage node. | 34 named streams got the due answer or alert, with the handshake's last flight and after a request. 11 kinds of hello, and 240 downloads beside key updates, gave the right bytes. None of 203 broken uploads was counted, and all got receipts afterwards, 202 by resuming. 10,000 random streams killed no server and leaked no descriptor. |
| A frozen node passed `/readyz` without its files | `ready_means_whole.py`, on three and five nodes | **It still does:** it was ready within 0.1 s, without five versions. A node that was cut off, killed, emptied or put back had them all when it got ready. We took the next disks at that very moment, and lost none of 192 receipts or 48 versions. Those files were written to outlast a minority without the frozen node, so the promise holds. |
| Two differing ledgers, with votes suspended by default | `two_ledgers_trial.py` | No client read the flipped value in four cases. While the third node was away nothing was served, even where a checksum showed which copy was damaged. With it back, service resumed in 13 s. A record with no checksum needed the bad disk emptied. |
| Provisional claims under faults | Storms 8101 and 8107, where about a third of the phones that speak HTTP themselves sent to two servers at once | No phone counted twice. |
| The phone library of 0.6.0, with a split maker and with stand-ins | `old_library_trial.py` | Its phones counted in full. Their steps implied 5.05, 6.60 and 8.02 draws of noise, where 5, 6 and 8 were due. On `63aeb370` they implied 4.97, 6.53 and 8.06. We did not trace why the split round reads about 4% short in length. |

Reading `records.c` and `link.c` found no break either. An aggregator takes a caller's goodbye as a hang-up, even after a whole request, where a storage node still answers. It also logs some malformed HTTP at the level `error`. The script's first run flagged both, and it now allows them.

## Other scripts

| Script | Result |
|---|---|
| `upgrade_pairs.py` | The old release restored an unfinished upgrade's backup. A finish beside a suspended old node was followed by its return and a power cut. Going back worked once the older backup was named. Numbers and the budget only rose. |
| `last_bytes.py` | 924 bodies went on open connections all through 66 closes. 276 were counted from the last 0.3 s. One was refused that had left before the log's `closing`, by 8 ms, and that line follows the ledger's write. No server failed in it. |
| `two_ledgers_trial.py`, for starts that compare 16 pages at once | One record of 6,400 was flipped, and a witness was killed or frozen during the start. In six runs it was never served, and only the right node set its ledger aside. |
| `upgrade_then_votes.py`, `copied_versions.py`, `arrived_at_a_visitor.py`, `given_up_in_an_outage.py` | All pass. The last had shown the open bug of the last record. |
| The 15 scripts of the bugs that 0.6.0 left open | All hold, on `c574deff` and on `63aeb370`. |
| `make demo` | It passes, on `c574deff`. |
| The tutorial | It passed from a fresh clone and its wheel, on `17dd9a58`. Its losses and suggested words were those of the page. |

## Finds

| Find | How it showed | State |
|---|---|---|
| A leader that was frozen while it recorded results could take the next round's for its own, and store a manifest made of them. | By reading `f72950e9`. Results' keys have no round. No run showed it. | Fixed in `cc94c10b` |
| The manual said that a rescue keeps the new format even from a disk that missed the finish. | In `upgrade_pairs.py` that disk was the only one left, and the format went back. Nothing can know better. | The manual is corrected. |
| The guarantees said that only its leader's server holds a due round. | By reading the cluster's line of closes. | Corrected |
| The manual's table no longer said that the operator sees a masked report's kind. | By reading. Apps of 0.6.0 still leak through it. | Corrected |
| The test of outsized norms was moved off the default rule. | With whitening it failed on seven seeds of eight. A noisy maker left the rate at 1.4 times the first, against 2.5 without it. The gain was the same. | A whitened twin judges the gain. |
| The slow start of a wide model's lowest blocks left the README on a test of floors alone. | The bug had been measured as movement. | Its entry says that the wide model was not run again. |

Once, a draining aggregator logged asyncio's `InvalidStateError` from a cancelled `sock_accept`. It did no harm, and is not fixed.

## Changed tests

| Change | Verdict, by reading unless it says otherwise |
|---|---|
| The chaos checker's privacy and noise | As strict as 0.6.0's wherever nobody stands in, and both holes are closed. |
| The chaos checker and the audit gain the whitened step. | The same tolerances. Both take the share `whitening` from the manifest, as ours does, so **no checker judges its choice.** |
| Two tests of reversals run without whitening. | Measured on new seeds, they pass by chance under either rule: the maker was named on 8 and 7 seeds of 12, and on 4 and 7 of 8. With whitening it stays named for 7 to 39 rounds after it stops, against 3 to 11. The new twin has five layers, and passed on the two rhythms that it leaves out. |
| The chart and `install` demand a full stop only from 0.6.0. | As strict for that release. New tests cover the rule that replaced it. |
| A test of reverts now demands that no draw is taken back. | The old one demanded a wrong answer. |
| The model of admission obeys a growing `retry_after`. | The limits are the same, and it follows the product. It is no longer the workload of 0.6.0's runs. |
| The observer of masked turns sees slots. | Stricter |
| Results are counted in place of writes, one relay test has sharing off, a pool's test is more patient, a planted bug stays on until it harms, and five hunts have new first seeds. | No assertion is weaker. |

## Not tested

- Real power cuts, separate machines, delay, loss and wrong clocks.
- Load. No storm averaged 25 receipts a second, so **none tries the new rationing of commits,** full queues or full-size closes. Storm 8105 reached the line of closes by lowering its constants.
- `install` and the chart themselves, and a pool's certificates. The storms restart processes, and set `in_pool`.
- A real next release. The made-up one changes two fields.
- Whether whitening learns better, and any attack on secrecy or by timing.
- The new scripts were not tried with planted faults.

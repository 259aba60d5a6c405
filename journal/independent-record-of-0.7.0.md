# A record of requests at peak load, for release 0.7.0

A model that wrote none of the code listed the promises, recorded what phones sent and got back while servers failed, and held the records against the list. It did so as the last changes landed, and again on the released source.
[Earlier records](independent-record-of-upgrades-and-pools.md#not-tested) never averaged 25 receipts a second, so they tried no full queue. These storms kept their cores full.

**No storm broke one of the five promises.** Fourteen storms had 261,602 receipts and 271 faults. Five of them ran on the released source, with 106,874 receipts and 81 faults. They found two bugs, of which [one is only partly fixed](#finds).
We aimed for 100 receipts a second. One storm averaged that, and the masked ones reached it only in their best ten seconds.

Everything ran as real processes with TLS, on loopback. Servers and phones shared four cores of a virtual AMD EPYC, whose host kept up to half of their time. So no figure here measures speed. The scripts are in [`experiments/peak_storm/`](experiments/peak_storm/storm.py).

## The promises

| Promise | Where | How a record is held against it |
|---|---|---|
| 1. Counted once | The brief, [the guarantees](../docs/guarantees.md#the-promises) | Each receipt is in its round's list once, and each listed phone was told so. Totals without masks or a budget are recomputed to the bit. [Other updates are found in the weights](#finding-an-update-in-the-weights). |
| 2. Versions only rise | The same | No read gives a version below one that was known before it began. A number has one manifest. |
| 3. Q phones for a layer | The same | A layer's file changes if, and only if, Q usable updates had it. |
| 4. Stale uploads | The same | An upload that begins after its round was published gets a reason, and no receipt. |
| 5. Lost disks | The same | At the end, every version that was ever seen is there, with the same files and receipts. |
| No answer contradicts another | [The guarantees](../docs/guarantees.md#where-the-promises-are-silent) | Every body without a receipt is asked about again at the end, and so is a fifth of the others. A sound body gets no final refusal but `stale` or `conflict`, and `no_longer_known` needs a restore, a rescue or a deletion. |
| A close counts what had arrived | [The guarantees](../docs/guarantees.md#what-a-close-waits-for) | Phones note when their last byte left. Any uncounted body that left 0.15 s before a close is flagged, and read by the tester. |
| A budget only goes down | [Privacy](../docs/privacy.md) | Spending never falls or passes the budget. No invitation lacks its model's masks or budget. |
| Only a bucket that is too small is dropped | [Masks](../docs/masks.md#dropped-buckets) | By each manifest, since every phone here is honest. |
| Rounds go on | [The guarantees](../docs/guarantees.md#what-progress-needs) | Any gap of 12 s in receipts, or of a minute in a model's versions, is flagged beside the faults of its time. Every model must publish once the faults end. |
| Apps of 0.6.0 take part | [The changelog](../CHANGELOG.md) | A third of the phones run in a process of 0.6.0. |

The checker imports none of the product's code. It caught each of 21 faults that were planted in a real record (`check.py RECORD --plant`).
On a second record it had first missed three. One was a changed receipt that nobody asked for again, so it now compares every receipt with its round's list. One plant had left nothing to contradict. The third is in the next section.
Storms 9101, 9103, 9105 and 9109 were judged before those changes, and not again.

### Finding an update in the weights

No receipt shows what a masked round summed. So those models step by the plain mean, and every update is a random direction among 4,096 values. The checker takes the counted updates' weighted sum off the step, and projects the rest on each update. A missing phone would give -1, and a doubled one 1.

| Round | The projection's noise | What can be seen |
|---|---|---|
| Plain, or masked without a budget | Under 0.1 | Each single phone |
| Masked with a budget | 2 to 3.5 | A missing maker, in about half of the large rounds, and always over a whole storm. **No single phone.** |

Our first version flagged two masked rounds in which all of one maker's phones counted for 0.7. The servers were right: they [cut a maker's weight](../docs/reference/formulas.md#votes) at a masked close, where a plain round puts the cut in each receipt. The checker now allows each maker a factor from 1/3 to 1.

## The storms

Three to five models share four aggregators and three storage nodes in most storms, with nine key holders if any model is masked. One more model is added and deleted under load, again and again. An operator pauses, ends, reverts, releases and backs up.
Phones arrive at a fixed pace, whether or not earlier ones were served. Some send twice, send rival bodies, come late, hang up or resume, and 8% leave every retry to the Python client. Updates have 16 to 49 kB.

Each kind of server has its own series of faults, and the series overlap. They are kills, drains, freezes, cut links, power cuts, and full, empty, old and damaged disks. Many are aimed at a model's home, or at a close. Each restart in an upgrade counts as a fault.

### On the released source

All ran on `7317e268`.

| Seed | Kind | Receipts | A second | Best ten seconds | Faults | Longest, s | Longest without a receipt, s |
|---|---|---|---|---|---|---|---|
| 9201 | Five plain and private models, and a node dark for 200 s | 33,925 | 104 | 143 | 9 | 200 | 3 |
| 9202 | Masked, with and without a budget | 23,614 | 76 | 114 | 13 | 146 | 11 |
| 9203 | Mixed. The upgrade from 0.6.0 under load, then on to a next release and back. A long fault left that upgrade unfinished. | 25,631 | 77 | 110 | 44 | 111 | 15 |
| 9204 | Plain and private. A rolling upgrade that is finished, beside suspended votes, a power cut and an old disk | 21,648 | 92 | 181 | 14 | 83 | 19 |
| 9200 | Only the filling disks | 2,056 | 10 | 40 | 1 | 159 | Not measured |
| **All** | | **106,874** | | | **81** | **200** | |

Eleven of those faults lasted over a minute. Each run was `storm.py RECORD --seed SEED`, with these options. All but 9200 also had `--aggregators 4 --old PYTHON_OF_0.6.0`.

```
9201  --kind plain --seconds 280 --pace 230 --long 0.35 --dark 200
9202  --kind masked --seconds 260 --pace 150 --long 0.35
9203  --kind mixed --seconds 210 --pace 160 --long 0.25 --from-old --upgrade 170
9204  --kind plain --seconds 150 --pace 220 --long 0 --upgrade 1 --only kill stop pause --roles aggregators silence
9200  --kind plain --width 160 --seconds 150 --pace 50 --fill --left-mb 272 --control
```

### While changes landed

| Seed | Commit | Kind | Receipts | A second | Faults | Longest, s |
|---|---|---|---|---|---|---|
| 9101 | `7edca576` | Five plain and private models | 32,217 | 95 | 15 | 102 |
| 9102 | `7edca576` | Masked. The upgrade from 0.6.0 under load, then suspended votes, and a silent node replaced | 20,993 | 43 | 29 | 93 |
| 9103 | `5ab8b246` | Mixed. Every disk full, with a power cut, in an unfinished upgrade | 20,713 | 60 | 34 | 136 |
| 9105 | `6ce97e5a` | Overload, and a restore | 21,321 | 60 | 6 | 97 |
| 9106 | `915f6c6e` | Masked. Overload, stand-in holders, suspended votes, and a node replaced | 16,864 | 48 | 14 | 113 |
| 9107 | `deb28321` | Mixed, with six times larger updates. Disks fill by themselves. | 7,144 | 23 | 20 | 126 |
| 9108 | `fb6b4d65` | Mixed, on four nodes. A pool, suspended votes, a rescue, and an upgrade that is finished beside a silent node | 26,047 | 51 | 62 | 124 |
| 9109 | `fb6b4d65` | Only the filling disks | 1,713 | 8 | 1 | 177 |
| 9110 | `ad7b4aa2` | Mixed, and short, for the planted faults | 7,716 | 62 | 9 | 60 |
| **All** | | | **154,728** | | **190** | **177** |

The pace is over the whole storm, outages included. Two more storms were stopped, and left no whole record. In 9104 the rig itself hung, and a first 9108 made way for 9109.
In 9101 and 9102 the phones' own processes fell behind after an outage, and their time-outs then kept them busy for half a minute. Since then no phone arrives while its process is late.

**Overload** is three times the phones for about 80 s. In three of the four such periods, all four aggregators also shared one core with two busy loops. In 9105 they then gave 8 receipts a second or more in every ten seconds, every model published, and the pace was back within 10 s. In 9106, beside a silent storage node and then two dead aggregators, they gave 2 to 12, apart from a gap of 15 s while storage restarted.

## The flags

| Flag | What it was |
|---|---|
| A version kept its weights and lost its list of receipts, in 9108. Its phones then heard `no_longer_known`. | Three disks of four were lost, which is beyond promise 5. The survivor had been cut off from the other nodes in that round, and the rescue came seconds after it was ready. So **a node that was cut off can pass `/readyz` before it has every file,** as the last record found of a frozen one. The files had been written to outlast a minority without it. The checker now counts such a version apart. |
| Uncounted bodies that had left before a close | We traced some from most storms, and not every one. They had been given up by a server that failed, and their phones came back after the close's stated wait. Or they had been sent into a cut link or to a fenced server, or were rivals of a body that heard `maker_full`. |
| Gaps in receipts and versions | All lay in or just after an outage of most storage, a full disk, a restore, a rescue or an overload, or in the phones' own stall above. |
| A node exited in 9108, and an aggregator in 9204. | Each had the previous release after the finish, and said so. |

## Finds

| Find | State |
|---|---|
| A check-in that was passed on while its model was deleted raised a `KeyError`, and logged an error. | Fixed in `deb28321` |
| On nearly full disks, [a close took two minutes or more](bugs/a-close-began-its-wait-again-and-again.md) while phones kept sending. | **Partly fixed.** In 9200, two small rounds took 63 and 72 s, and three busy ones over 122 s. It is a known issue, with a test. |
| A close does not wait for bodies that reach an aggregator long after its fence. In 9203, one that was cut off from storage told 71 such phones to try again, and their rounds were sealed without them. | The guarantees' table implied it, and the page now says it. |

## Second readings

Each change was read by this tester, who wrote none of it.

| What | Verdict |
|---|---|
| `docs/guarantees.md` against 0.6.0's, line by line | Every promise and limit is still there. It gained three waits that delay a close: for comparisons, for other models' closes, and for a visitor. Two lines give less than before, and say so. The wait after a fence may be 8 s in place of 10. And with a vote suspended, three nodes need both of the others. |
| The additions to `test_every_pair.py` and `test_ending_early.py` | Stricter. `hurry` is raced against every other command. `runnable` is rightly left out, since a second one is refused. `end-round` now asks in more cases, and each has a test. |
| The chaos checker | Stricter on hostile phones, on noise that never reached the weights, and on private rounds' averages. Two rules follow the design: a draw may be taken back at two places, but never twice at one, and an empty masked round need not pay. |
| `minority_keeps_pausing` and its twin that kills | **Narrower.** The pace is no longer timed beside faults of key holders, since a masked round must wait for some of those. The limit is the same. So no run times a failing minority beside one or two dead holders. |
| `test_coding.py` | It had gone from three rows of parity to two. We put the third back. Its other tests are stricter. |
| `test_noised.py` | A close no longer waits for a slow holder's draw. The new test demands what the wait was for: that the last draw is still taken back. |
| `test_damage.py`, `test_rescuing.py` and `test_stalls.py` | Six cases turn the suspension of votes off, since they need a lagging member. Their assertions are the same. |
| `test_coming_back.py`, `test_leadership.py`, `test_capacity.py`, the rest of `tests/simulation`, and the audit | No assertion is weaker. `test_capacity.py` no longer leaves out seed 19. |
| The object store's tests take five attempts, and not two. | As strict. A link that is cut for good fails all five, and one that is cut once still needs a retry. |
| `test_cluster_turns.py`, `test_returning_fleet.py`, `test_closes_without_room.py`, `test_memory_plan.py`, `test_every_step.py`, and the audit's ages of 0.1.0 | As strict, or stricter |
| The observer's tickets, the test of scratch room, and `test_spread.py`'s waiting node | As strict, or stricter. A ticket is the server's own text, so its time can hide nothing of a phone's. |
| `placed_check.py` dates a close from the start of its write. | Sound, and it drops its margin of 0.15 to 1 s where it knows a body's last byte. |

## Not tested

- Separate machines, real power cuts, delay, loss and wrong clocks.
- Full-size updates. So no storm reached the queue of closes, or a full link.
- One phone's update in a masked round with a budget, as above. Its receipt, its round's counts and its maker's sum were checked.
- Hostile phones, scores and comparisons. [The earlier records](independent-record-of-upgrades-and-pools.md) have the last two, at a low load.
- Overload, a restore and a rescue on the released source. They ran only on the commits above.
- A restore while a vote is suspended, under load.
- A real next release. The made-up one changes two fields.

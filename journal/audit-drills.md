# Auditing coded storage, and drills

The audit knew only whole copies on 3 to 7 nodes, and never restored, upgraded or changed the nodes. It was extended from the manual alone.

## Choices

| Question | Choice | Why |
|---|---|---|
| Count the pieces on the disks, or destroy disks? | Destroy them, with every aggregator, as a phone reads a receipt. | A count would repeat the writer's own rule, and the audit cannot know which blobs were acknowledged. A live aggregator would hide a lost log behind its live sums. |
| Put restores and upgrades under load? | They are drills. One upgrade drill has the load, and borrows the checks of updates and order. | The main checker rests on one history with no jump in its numbers. And 0.1.0 has no keyring, packed codes or `end-round`. |
| How to fill a disk? | Give each server a tmpfs, and shrink it under the running server. | A large file would cost gigabytes for each node, and take seconds in which the disk is not yet full. |
| Recompute cuts and damping exactly? | No. The drill checks the limits that the manual states. | The manual leaves "four deviations of chance" and the mean's noise undefined. |
| When did a close begin? | The leader's `closing` line. | No answer to a phone shows it. So `arrived` cannot run on someone else's cluster. |
| How to check the rate? | 130 rounds of updates that step toward fixed weights. | The load's norms run from 1e-30 to 1e30, and its reverts keep every layer under step 51, where floors and averages begin. |

The first loss during `nodes add` waited for a receipt, and came after the command had ended in two tries of two. It now follows the first line that a
node logs, and fell inside the command in all six tries of the next run.

`arrived` excuses an aggregator that was fenced or frozen. In two runs it excused 11 of 1,224 bodies that were waiting at a close. Each was read in the record,
and each server had been fenced while it held the body.

Two more excuses came from six flags in a full run. In five, the body waited unread behind another upload of the same phone, and a phone has only one open on a server.
In the sixth its maker was at its cap. Two flags are undecided: bodies written 1.0 and 1.4 s before a close, to aggregators with 32 MB that were over a second behind.
A phone cannot tell when a server has read its last byte.

Later runs on an overloaded machine raised 34 more. The audit had called a body written while it was still in its own buffer: in all six flags for which we then recorded the times, it left after closing began.
The other 28 have no such record and stay undecided. The phones' kernel now takes each body whole, and 6,769 bodies at a close raised no flag.
A planted seal that waits for no commit raises 52. A planted close that ignores unread bodies raised none in two runs, and only `tests/aggregator/test_unread.py` catches it.

`weights` once flagged a sound step, in which one weight of -52 lay on a rounding tie. Allowing every weight its rounding was too lax: a step 0.2% too long was caught in 70 of 95 layers, against 94 before,
and a weight at float32's maximum always passed, since its last place is infinite. So the old rule stands, and the allowance comes only with a tolerance ten times as tight.
A model that did not write this last form has read it. It passes only weights that are the float32 rounding of some step within 0.01% of the recomputed one, and `mean` must still match to the bit.

## What it found

No receipt was lost or counted twice. The manual was enough to recompute every rate to 1%, and every average.

| Finding | How it showed |
|---|---|
| `move-ledger` could not work from 3 or 5 storage nodes. | `certs --ledger` added five addresses that were in no cluster yet, so no cluster had most of them. Every command and restarted aggregator waited for good. |
| A phone that kept asking had 5.5 turns in 12 rounds, and others 0.6. | 15 phones among 500, on two aggregators, in rounds of a few seconds. Once mended it had 3.2 on three aggregators, against 0.7, which is within the two draws on each that the manual allows. |
| `declare-lost` stalled for good when the ledger had its own machines. | The ledger that was left lagged by three versions, and the sound storage nodes had deleted the record of turns that it named. |
| One aggregator held every close for a minute, if it reached the ledger's own nodes and no storage node. | By luck: a cut from storage outlasted `move-ledger`. It gave up after 15 s, joined again at once and took more uploads. Now it stays out, and only the first close is held, for about 40 s. `cut_from_blobs` repeats it. |
| A close took 61 s when aggregators were cut from each other just as it began. | Only the longest gap in receipts showed it, as a stall takes 90 s. A reducer whose request was already out waited its whole minute, and then replayed in 0.1 s. |
| A call that spans `keys replace` can fail on a signature, even with the root key. | The invitation was signed by the old key, and the keyring named the new. Its ticket was revoked anyway, so the check at first allowed it. That was wrong: `new-keys` showed that `latest`, `version` and `release` failed too, 9 times in 151 calls, and always for a held reference on a phone with no saved keyring. The client now asks again, and only earlier releases are excused. |
| `declare-lost` used version numbers again. | With one lagging disk of three left, versions 2 to 4 were each published twice. `losses` had long done this, and compared only the privacy account. `resume` now needs the last version, and numbers jump. |
| The manual left out that reach is remembered. | When half the phones began to stop short, a low block's rate was 0.13 of the fastest after 8 rounds and 0.024 after 25, where the manual gave 0.016. |

Keeping out only an aggregator that had given up was too narrow. A restarted one had no memory of that, and three restarts each held a close: 2 versions came in 90 s, where 3 were due.
So every join now asks the storage nodes first, which costs a request to each. That run's variant then passed on both seeds.

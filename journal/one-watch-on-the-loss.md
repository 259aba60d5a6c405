# One watch on the loss

## The problem

Release 0.4.0 had two watches, and each had the half that the other lacked.

| Watch | Baseline | After a revert | How it failed |
|---|---|---|---|
| The phones' | The best of 1,000 rounds | Kept the best of the weights that were given up | It advised another revert while the loss fell, and again each time that it was obeyed. |
| The evaluator's | The best of the last 20 versions | Began afresh | A real run went from 0.695 to 1.134 in 715 rounds, and the warning at its end said +0.018. |

The alert for Prometheus was a third rule, with both flaws: it looked back one day, and knew of neither reverts nor other text.
Models that used the page and replayed other people's reports found these.

## The rule

`learning/trends.py` now judges both kinds of score, and the alerts only read its verdict. The kinds differ in two numbers: the least rise, and how long a best level is remembered.

`experiments/score_alarms.py` draws curves of 1,000 rounds with independent normal noise. The phones' has a deviation of 0.02, which their intervals tell of. The grid error adds 0.05, and
the evaluator's is 0.002, of which no interval tells. In the *jolt*, the loss leaps by 0.3 after the revert and loses a fifth of that each round, as it might with a fresh optimiser.

False alarms, in curves of 100 that had any:

| Rule | Flat | Falling after a revert | A jolt after a revert |
|---|---|---|---|
| Phones, never afresh, as in 0.4.0 | 0 | 100 | 100 |
| Afresh at a revert | 0 | 0 | 97 |
| And silent while the loss falls by more than its noise | 0 | 0 | 51 |
| **And while it falls at all, for 20 rounds after a revert** | 0 | 0 | 0 |
| The same, with the grid error | 3 | 0 | 0 |
| Evaluator, the last 20 versions, as in 0.4.0 | 0 | 0 | 100 |
| **Evaluator, the one watch** | 0 | 0 | 0 |

The median rounds until an alarm, and the curves of 21 in which 900 rounds brought none:

| Rise | Phones | With the grid error | Evaluator | Evaluator in 0.4.0 |
|---|---|---|---|---|
| A step of 0.2 | 3 | 11 | 3 | 1 |
| 0.002 a round | 38 | 91 | 7 | 6 |
| 0.0005 a round | 145 | 278 | 20 | 20 |
| 0.00005 a round | 12 missed | 20 missed | 139 | 21 missed |

So the evaluator's warning of a step comes two versions later than before. In return one bad score raises none.
A fall counts only if its pace would reach the best level within 50 points, so a broken model that creeps from 30 to 29.8 is still an alarm.

## Wrong guesses

- **Starting afresh is enough.** The jolt showed otherwise: the watch would advise a revert to the very weights that had just been put back.
- **Widen a stored level's margin once the jitter is known.** A few steps early in a run make the median bend large for a while, and the best level then stayed wide for good. A test of a plain step caught it. The margin is now widened only when judging.
- **A level can bear its last version.** In 4, 3.5, 3, 3.4, 3.4 the best mean of three ends on a damaged version, which was then advised. It now bears its lowest point's.

## Where the evaluator's baseline lives

| Option | Why not |
|---|---|
| Read every evaluation for each status | The page asks every 2 s, and retention deletes evaluations with their versions. With `--versions 5 --receipt-days 0` the baseline would move again. |
| Carry it in each round's file, as the phones' is | Scores arrive late and in any order, and two publishers of one round would store different files. |
| **One ledger record, written with each score** | Chosen. Scores are already recorded one at a time, so it needs no guard of its own. A late score replays those after it. |

## Which version to advise

The old advice named the newest kept version that was no later than the best. Under a retention that may be a release from months before, whose loss is higher than today's.
Now it is the best version itself, or else a kept neighbour that most of the rising makers scored clearly lower. Otherwise no revert is advised.

## Not built

A mean over 20 rounds would see the phones' slowest rise. But real phones differ by the hour of day, which drawn noise does not show, and this alert pages. It should wait for real curves.

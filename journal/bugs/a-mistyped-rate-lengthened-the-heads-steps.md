# One round at a mistyped rate lengthened the head's steps

**Found by.** A model reading [the fix for a lowered rate](lowering-the-phones-rate-raised-the-loss.md).

**How it showed.** After one round at a thousandth of `recipe.rate`, the head's next steps were 3.7 times as long as an undisturbed run's, and its excess loss rose 2.5 times. Any real rise did much the same. That entry's "a rise needs nothing" was wrong for a head near its best weights.

**Cause.** A fall scales Adam's variance down, and nothing scaled it up again. It regains only 1% a step.

**Fix.** While the rate is above that of the layer's last step, as far as the clip had followed it, the variance is scaled up to match this round's mean, by at most the square of the rise. The manifest states the rise as `rising`, and both checkers follow it. A run whose rate never rises is unchanged to the bit.

`experiments/mistyped_rate.py` runs a head of 1,024 weights on a noisy quadratic. Each cell is a ratio to the undisturbed run in rounds 1 to 5, 6 to 20 and 21 to 100 after the rate is back, as a mean of three seeds.

| Rate before | Steps, before the fix | After | Excess loss, before | After |
|---|---|---|---|---|
| A tenth, for a round | 2.98, 2.34, 1.49 | 0.69, 0.95, 0.97 | 1.17, 2.31, 1.54 | 0.91, 0.74, 0.97 |
| A thousandth, for a round | 3.66, 2.46, 1.50 | 0.69, 0.95, 0.97 | 1.39, 2.47, 1.55 | 0.90, 0.73, 0.96 |
| The same, for five | 2.48, 3.51, 1.72 | 0.57, 0.64, 0.97 | 0.99, 1.79, 1.78 | 0.92, 0.66, 0.92 |
| A thirtieth, from the start | 2.52, 2.80, 1.57 | 0.56, 0.89, 0.99 | 0.99, 2.18, 1.62 | 0.92, 0.69, 0.98 |
| A thousandth for a round, which phones ignore | 3.42, 2.41, 1.49 | 1.47, 1.45, 1.15 | 1.61, 2.46, 1.54 | 1.01, 1.21, 1.13 |
| A thirtieth from the start, which they ignore | 1, 1, 1 | 0.97, 0.97, 0.98 | 1, 1, 1 | 1.00, 0.98, 0.97 |
| Thirty times, for a round | 1.42, 1.29, 1.18 | 0.54, 0.58, 0.63 | 1.03, 1.31, 1.19 | 0.92, 0.71, 0.61 |

**Cost.** The last row: a round at too high a rate now slows the head by about 40% for over 100 rounds. Shorter steps flatter the loss here, because this head has nothing left to learn. We did not run real text.
[Measured units](../measured-units.md) have since ended that cost: the last row's steps are now 0.84, 1.01 and 1.02. `test_one_round_at_too_high_a_rate_does_not_slow_the_head_for_long`, in `tests/learning/test_changes.py`, holds it.

**Not tried.** Scaling up by the rate's ratio alone would stall the head for hundreds of rounds where apps keep a rate of their own. Putting the fall off by a round would mend only a slip that is noticed within one.

**Test.** `test_raising_the_phones_rate_leaves_adams_steps_about_as_long`, in `tests/learning/test_optimiser.py`.

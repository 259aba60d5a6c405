# Private releases shipped the rate's overshoot

**Found by.** A model running pythia-70m under a budget. The README listed it as a private period's rate that can overshoot.

**How it showed.** On pythia-70m the held-out loss rose by 0.15 from round 48 to round 69, which was half of the gain so far. A release made then was worse than one made forty rounds earlier. The tests' quadratic loss gave back up to a fifth of its start.

**Cause.** We had looked for the fault in the rate, [four times](../private-brakes.md). The rate does what it must: a search finds the best rate only by passing it, and the boost that follows is meant to be above what suits the noise. Plain rounds do the same with their floor, and there it does no harm, because releases ship [an average](../long-runs.md). Private rounds dropped that average and shipped the wandering weights.

**Fix.** A private step keeps an average too, by the same formula. Its length is a quarter of the period so far, and at most half of the rounds that are left. So it covers the search, and the period's last version is the very same as before.
The average is made from published weights alone, so it costs no privacy. Phones train from the same weights as before.

**Test.** `test_releases_give_back_under_a_tenth_of_the_loss_that_their_period_began_with` in `tests/privacy/test_steps.py`, and `tests/simulation/test_private_average.py`. The checkers of chaos and of the audit now recompute private averages.

**Cost.** One more float32 file for each open layer. In the search the average lags the weights by a few rounds. Each row below is one run at ε = 8, in a period of 300 rounds, scored both ways. A *rebound* is the most that the loss stood above its best so far.

| | Rebound of the weights | Of the average | Gain of the weights | Of the average |
|---|---|---|---|---|
| pythia-70m, 16 phones standing for 5,000, to round 80 * | 0.151 | 0.009 | 0.190 | 0.327 |
| That with another seed, to round 76 | 0.092 | 0.000 | 0.222 | 0.372 |
| The narrow model, 500 phones standing for 5,000, to round 300 | 0.002 | 0.000 | 0.4661 | 0.4661 |

\* With the first length that we tried, a sixth of the period so far.

**Tries and wrong guesses.** These are rebounds of the quadratic loss, as shares of its start.

| The average's length, in rounds so far | A scale of 1e-6 | 1e-5 | 1e-4 | 1e-3 | 0.01 | 0.1 |
|---|---|---|---|---|---|---|
| None | 1.03 | 0.07 | 0.11 | 0.13 | 0.08 | 0.20 |
| An eighth | 0.84 | 0.09 | 0.09 | 0.08 | 0.02 | 0.02 |
| **A quarter** | 0.66 | 0.08 | 0.06 | 0.03 | 0.00 | 0.01 |
| A half | 0.43 | 0.04 | 0.02 | 0.00 | 0.00 | 0.00 |

A half would lag twice as far while the loss still falls fast. We first tried [one more brake](../private-brakes.md#the-slope-of-the-step-itself), which lost.

**Still open.** The first column is a period's very first step, on a layer fifteen times steeper than the first rate suits. A layer's first total is the same however steep the layer is, so no rule can foresee that. No real model that we ran was so steep. `tests/known_issues/test_learning.py` keeps the case.
Phones' scores in each round are of the weights, so they can still show the rebound.

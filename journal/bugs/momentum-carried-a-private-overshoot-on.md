# Momentum carried the private search on past an overshoot

**Found by.** A model running pythia-70m after [the last fix of that search](the-private-search-outran-its-momentum.md).

**How it showed.** From round 9 to 11 the loss rose by 0.097, which was most of its gain so far.

**Cause.** In the round after an overshoot, the total pointed clearly against the momentum. Feedback only trimmed the rate, so the layer took another step uphill that was nearly as long.

**Fix.** In the search, a step is a tenth as long if the total points against the momentum by over three deviations of its noise. The momentum itself is kept, since later totals take its noise back. The manifest's `rate` has the factor, so auditors follow the same formula.

**Test.** `test_momentum_does_not_carry_the_search_on_past_an_overshoot`, in `tests/privacy/test_steps.py`.

**Cost.** None measured. Each figure is one run at ε = 8, in a period of 300 rounds, with the same phones, text and noise on both sides. A *rebound* is the most that the loss stood above its best so far.

| | Before | Now |
|---|---|---|
| The test's rebound as a share of its start, at scales of 1e-5, 1e-4 and 1e-3 | 0.25, 0.30, 0.31 | Under 0.15 |
| pythia-70m, 16 phones standing for 5,000: rebound, by seed | 0.097, 0.063 | 0.044, 0.026 |
| Its gain by round 40 on the first seed, and by 16 on the second | 0.273, 0.155 | 0.278, 0.183 |
| The narrow model's gain, 500 phones standing for 5,000 | 0.4695 | 0.4695 |

pythia's first seed took no step at all in such a round, in place of a tenth.

**Tries and wrong guesses.** We hoped that the same rule would end the rebound under the boost that follows the search. Applied in every round, it cost the narrow model 0.010, and pythia-70m still rose by 0.14 from round 50 to 68.

**Still open.** That rebound, and the one step that overshoots, which no total shows until it has been taken. The very first step cannot be helped at all: a layer's first total is the same however steep it is. `tests/known_issues/test_learning.py` shows both steps.

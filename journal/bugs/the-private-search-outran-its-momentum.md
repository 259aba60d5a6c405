# The private search outran its momentum

**Found by.** A model running pythia-70m again after [the first fix](private-rounds-began-above-the-start.md), with other text to score.

**How it showed.** On two seeds, the loss stood 0.03 and 0.10 above its start at round 7 or 8.

**Cause.** The rate rose 23 times in five rounds, while the momentum was also building up. Feedback turned at the right time, but the momentum took several rounds more, at the highest rate. The first fix had only moved that overshoot from round 3 to round 7, and had been run on one seed.

**Fix.** The log of the rate rises by at most 0.3 in a round, and may still fall as fast as the votes say. The gain is 1.25, so that the search reaches nearly as far. A period of under 120 rounds searches for longer: 40 rounds, or two thirds of it.

**Test.** `test_the_first_steps_do_not_take_a_very_steep_layer_above_its_start`, in `tests/privacy/test_steps.py`, at its steeper scale.

**Cost.** Each cell is one run at ε = 8. Pythia had 16 phones standing for 5,000, in a period of 300 rounds, and 16 windows of each maker were scored.

| | Before | Now |
|---|---|---|
| pythia-70m: its worst version from round 6 to 14, less the start, by seed | +0.032, +0.102 | -0.055, -0.047, -0.022 |
| The narrow model's gain in a period of 300 rounds | 0.489 | 0.483 |
| The stand-in's, in `--private --quick` | 0.963 | 0.926 |
| The narrow model's in a period of 120 | 0.440 | 0.424 |
| And of 60 | 0.217 | 0.310, and 0.382 under release 0.3.0 |

The loss still rebounds, by up to 0.055, so a steeper model or another seed could pass its start.

**Tries and wrong guesses.** A constant gain of 0.35 did as well on one seed. It was dropped because the rate would wander through the long search of a long period. With the search still a third of the period, the period of 60 rounds gained only 0.116.

We later tried again to end the rebounds, and kept none of these. A rebound is the most that the test's quadratic loss stood above its best, as a share of its start. The gain is the narrow model's in 300 rounds, with 500 phones standing for 5,000. One run each.

| | Rebound at a scale of 1e-6 | 1e-5 | 1e-3 | Gain |
|---|---|---|---|---|
| As it is | 1.03 | 0.25 | 0.31 | 0.480 |
| The rate rises half as fast | 1.03 | 0.24 | 0.11 | 0.370 |
| A boost of 2 for blocks | 1.03 | 0.25 | 0.31 | 0.460 |
| Momentum of 0.7 | 25.5 | 0.01 | 0.11 | 0.481 |
| That, from a third of the first rate | 1.03 | 0.09 | 0.18 | 0.456 |

The first column is the first step itself, which no feedback can foresee. The shorter momentum is the best lead, but it triples that step or costs 5% of the gain, and it changes the formula that auditors follow. It was not run on pythia-70m.
[A shorter step while the momentum points uphill](momentum-carried-a-private-overshoot-on.md) did better.

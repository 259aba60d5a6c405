# Brakes that did not end the private overshoot

[A shorter step uphill](bugs/momentum-carried-a-private-overshoot-on.md) acts only after an overshoot, and only in the search. We tried three brakes that act before one, and one on the boost. **None was kept.**
Each only scales the rate, so an auditor's formula would stay. [`private_brakes.py`](experiments/private_brakes.py) has them.

| Brake | Rule |
|---|---|
| Fading | A step shrinks as the total's pull along the momentum falls clearly below the momentum's length. |
| Holding | The rate does not rise in such a round. |
| Secant | A step stops at the least loss that the last step's curvature predicts. It would need more stored state. |
| Yielding | After the search, the rate falls by a tenth whenever the total points clearly against the momentum. |

A *rebound* is the most that the loss stood above its best so far. On the tests' quadratic loss it is a share of the start, and the aim is under 0.1.
One run each at ε = 8, with the same phones, text and noise. The narrow model has 500 phones and pythia-70m has 16, both standing for 5,000.

| | Rebound at scales of 1e-6, 1e-5, 1e-4, 1e-3, 0.01 and 0.1 | Narrow: gain in 300 rounds | pythia-70m: gain by round 20 | Its rebound |
|---|---|---|---|---|
| None | 1.03, 0.07, 0.11, 0.13, 0.08, 0.20 | 0.470 | 0.197 | 0.044 |
| Fading | 1.03, 0.03, 0.02, 0.06, **0.33**, 0.21 | 0.480 | **0.128** | 0.016 |
| Holding | 1.03, 0.03, 0.14, 0.06, 0.04, 0.12 | **0.406** | **0.117** | 0.000 |
| Secant | 1.07, 0.07, 0.11, 0.13, 0.08, 0.20 | 0.470 | 0.197 | 0.044 |
| Yielding | 1.03, 0.07, 0.11, 0.13, 0.08, 0.16 | **0.447** | Not run | |

Fading and holding would each have passed the expected failure at 1e-3, while another scale got worse. Fading is the best lead, and pythia's 16 phones may be unfair to it, since their sampling noise looks like a fading pull. It needs whole periods on a pre-trained model, which we did not run.

The rebound at 1e-6 is the first step, which no brake can foresee. That at 0.1 comes in round 58, under the boost.

## The slope of the step itself

The brake that we kept tests the total against the momentum, while the step is the momentum with its singular values cut. And feedback subtracts the noise of all of a layer's values, though the cut lets only part of that noise through.
We guessed that these two errors caused the rebounds. [`private_slopes.py`](experiments/private_slopes.py) removes both, with the share of the noise that passes the cut worked out by Stein's lemma. One run each.

| | Rebound at scales of 1e-6, 1e-5, 1e-4, 1e-3, 0.01 and 0.1 | Narrow: gain in 300 rounds |
|---|---|---|
| The product | 1.03, 0.07, 0.11, 0.13, 0.08, 0.20 | 0.466 |
| Feedback with the right share of the noise | 1.03, 0.07, 0.14, 0.13, 0.09, 0.20 | |
| A brake by the step's own slope, in place of the product's, in every round | 1.03, 0.25, 0.16, 0.15, 0.13, 0.17 | |
| Both of those, and the product's brake | 1.03, 0.07, 0.09, 0.11, 0.07, 0.17 | 0.463 |

The guess was wrong: little changed, and we kept none. What ended the harm was [to ship an average](bugs/private-releases-shipped-the-overshoot.md), and leave the rate alone.

# Whitening both sides of a matrix

The default rule keeps 80% of FedAdam's gain at [full size](full-size.md). We wanted its loss in two thirds of the rounds, which is a lead of 0.086 at round 667.
Figures are held-out nats a token, of the averaged weights, one run each. Gaps under 0.005 are ties.
[`learning_variants.py`](experiments/learning_variants.py) and [`step_lab.py`](experiments/step_lab.py) run them.

## A model to search on

A full-size run takes four core-hours, and the narrow models had misled us: on them every step ties. So we made a *quarter* model, of width 64, with the stand-in's proportions and grown from four blocks as it was.
With 256 phones it shows the same gap: 4.056 at round 400, against FedAdam's 3.810. A run takes two or three minutes.

## Why whitening had failed

We had guessed that a wide layer has only noise in its flat directions. **That was wrong.** The prototype kept only the diagonal of any side over 512.
No narrow model has such a side. At full width it is the MLP's hidden side, which needs whitening most. Doing the same to the quarter model turns a lead of 0.057 into a loss of 0.049.

Here `D = (L + ridge)^-p M (R + ridge)^-p`, from the first step, with KL-Shampoo's covariances scaled to a mean eigenvalue of 1. Muon reaches 4.092 at round 300.

| Power, ridge | Lead at round 300 |
|---|---|
| 1, with 1.5; 0.3; **0.05**; 0.01 | 0.009; 0.057; **0.080**; 0.081 |
| 0.5, with 0.001 | 0.044 |
| Under both codes: 0.75 with 0.01; **1 with 0.05** | 0.069; **0.074** |

The power 1 is also the cheapest, since it needs a Cholesky factor and no eigenvectors.

## Cheaper forms, which lost the gain

Whole covariances have 3.8 values for each weight, or 1.9 as triangles, and the work grows as the cube of a side.

| In place of whole covariances, which lead by 0.080 | Lead |
|---|---|
| No state: from this round's mean alone; from the momentum alone | -0.015; 0.007 |
| Only within tiles of the model's width; of half of it | 0.034; 0.002 |
| The 16 strongest directions; with the diagonal; 32 with the diagonal | -0.004; 0.004; 0.033 |
| 16 with the diagonal, and Muon between two halves of the whitening | 0.036 |

We had expected a few strong directions to be all that mattered. The gain is in the long tail. So a block with a side over 2,048 simply keeps Muon.

## Other changes, each alone

| On top of whitening with a ridge of 0.3 | Gain |
|---|---|
| Twice the step for matrices that read the stream, and half for those that write it | 0.016 |
| Twice the floors | 0.011 |
| Whitening the head's inputs | 0.006 |
| Balancing a block's matrices by their gradients, which gives Muon 0.019 | 0.004 |
| Steps by the root of the weights' size, with a ridge of 0.05 | 0.003 |
| Four times the vectors' steps; a slope of 2; weight decay of 0.1 | 0.002; 0.001; 0.000 |

The first needs to know what each tensor is for, and together with three times the floors it lost 0.005 at a ridge of 0.05. We took only the higher floor.

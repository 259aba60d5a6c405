# Whitening both sides of a matrix

The default rule keeps 78% of FedAdam's gain at [full size](full-size.md). We wanted its loss in two thirds of the rounds, which is a lead of 0.086 at round 667.
**We got 78% of the rounds on the stand-in, and a loss on pythia-70m. The aim is missed, and the default is unchanged.**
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

## At full size

These have the default recipe's importance and codes, and the step of `shampoo.py`.

| Round | 50 | 100 | 150 | 200 | 300 | 400 | 500 | 600 |
|---|---|---|---|---|---|---|---|---|
| Muon | 4.470 | 4.299 | 4.209 | 4.151 | 4.061 | 4.001 | 3.957 | 3.917 |
| Whitened from the first step, on Muon's floors | 4.350 | 4.192 | 4.118 | 4.086 | | | | |
| **From step 51, with a floor of 1.5 anchors** | 4.468 | 4.273 | 4.155 | 4.085 | 3.994 | 3.942 | 3.902 | |

The first lost half of its lead as the floor rose, so we stopped it. Its search had found rates of up to 0.048, at which a step is half as long as some matrices. Noise in a flat direction does its harm slowly, and feedback sees it late.
So Muon now does the search, which also leaves a model's first 50 rounds as they were. On the quarter model that form leads by 0.064 at round 300. With rates pinned at 1 or 2 anchors it led by 0.010 and 0.053.

Its lead peaked at 0.070 in round 250 and was 0.055 at 500, where we stopped it. Muon needs 642 rounds for that loss. We tuned no floor at this size.
Some of the lead may be the floor's alone: on the quarter model, [rates held at their anchors](ablations.md) give Muon 0.020.

A block's step takes 0.17 core-s against 0.055, which is 2.8 more for the model, shared among the aggregators' threads. At width 512 it is 1.0 against 0.3. The state grows by 7.7 bytes a weight. We did not time a whole close past step 50.

## It loses on pythia-70m

| Lead over Muon | |
|---|---|
| From the first step, 64 phones that choose, at rounds 25 and 50 | -0.061, -0.029 |
| That with 24 phones on every layer, at round 24 | -0.119 |
| There, with a ridge of 0.3; with a ridge by each row's own variance | -0.100; -0.117 |
| From step 51, 24 phones on every layer, at rounds 75, 100 and 125 | -0.012, -0.028, -0.077 |
| That with 128 phones from step 51, at rounds 60 and 70 | -0.049, -0.090 |

We first blamed its outliers, as one column can have 600 times the mean variance. The third row says not.
We then blamed thin rounds. The quarter model does lose 0.036 with 3 phones on every layer, and leads by 0.014 with 16 that choose and 0.037 with 64 (those two on a lower floor). But the last row is no better, though it is short and began with cold covariances.

One cause is known: after the switch, feedback overshoots to ten anchors, and to twenty on the stand-in. Pinning rates at 2 anchors cut the thin quarter model's loss to 0.009.
The rest is a guess. The stand-in must learn new languages with blocks that are nearly untrained, whereas what pythia lacks may lie in the strong directions that whitening shortens.

| Width 16, the gain of | Muon | Shampoo |
|---|---|---|
| 5,000 phones by round 600 | 0.799 | 0.812 |
| 1,280 phones by round 200 | 0.585 | 0.595 |
| Those under [limited reach](ablations.md) * | 0.665 | 0.665 |
| The others, when a maker pushes against the trace, and along it * | 100%, 89% | 99%, 92% |

\* Whitened from the first step. Masked rounds were not tried. After one outsized mean, a whitened step needs 60 rounds to recover where Muon needs 40.

## The choice

The default had to lead by 0.02 on both models, so **Muon stays, and whitening is not in the product**.

We first kept it as a setting, off by default, and took that out again before any release. Nobody could tell beforehand which kind of model theirs is, and a wrong guess cost more (0.09) than a right one gained (0.07).
It had never run under masks, and we had not timed a close with it. It also needed code in the servers, the memory plan and both checkers, whose tolerance it loosened ten times.
[`shampoo.py`](experiments/shampoo.py) has the step as it was, and `benchmarks/results/shampoo.jsonl` the full-size curve.

To try next, in order: a ceiling of three anchors on the rate, with covariances warmed before step 51; the power 0.5 on pythia-70m; that model with thousands of phones; and whitening only the blocks with 100 phones, which would save two thirds of the cost.

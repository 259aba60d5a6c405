# Fitting the 6-bit grid to the columns that matter

**Problem.** With its [three fragile matrices](fragile-matrices.md) spared, 6 bits still moved SmolLM2's predictions by 0.035 nats, and both codes cost its training 0.011.
Released phones must go on reading the file, and there were 3% of bytes to spare. But a file gives each group's `step` and `least`, and how the server picks them is its own affair.

An error in a weight is multiplied by its column's activation. The server has no text and runs no model. But a gradient is a sum of products with those activations,
so the optimiser's momentum shows which columns are large, and it is at hand in the close.

## What was tried

KL divergence from float32 on 18 windows of 32 tokens, with one gradient on 18 others standing for the momentum. Each is one draw, and the first token dominates the mean.

| Way to round, three matrices spared | Mean | Median |
|---|---|---|
| One shifted grid, as released | 0.035 | 0.0138 |
| The best of 16 random grids, by plain squared error | 0.044 | 0.0113 |
| The best of 16, with errors weighed by the momentum's columns | 0.010 | 0.0053 |
| One grid, with errors carried along the row so that they cancel in the momentum's top 4 directions | 0.015 | 0.0068 |
| The same with 16 directions | 0.011 | 0.0059 |
| Both: the best of 16, and 16 directions | 0.007 | 0.0044 |
| That, with no matrix spared (as released: 0.165) | 0.009 | 0.0051 |

Choosing has a price that one version does not show: the best grid tends to win again, so its error stays in place and no longer averages out. bfloat16 leaves only 4 to 8 shifts,
so the step must vary too. This is the weighed squared error on 14 matrices, of one version and of the mean of 200, where an ideal even error is 1:

| Grids, and how far the step may stretch | One version | What stays |
|---|---|---|
| 1, none (as released) | 1.10 | 0.035 |
| 1, 3% | 1.14 | 0.009 |
| 8, 3% | 0.59 | 0.20 |
| 8, 6% | 0.60 | 0.13 |
| 16, 6% | 0.55 | 0.20 |
| 16, 12% | 0.56 | 0.13 |
| 32, 12% | 0.53 | 0.18 |

## Choice

Eight grids, whose steps stretch by up to 12.5%. With no momentum (version 0, the optimiser `mean` and private rounds) a group takes the first, which stretches by under 2%.
On the same windows that is 0.012 nats, against 0.033 for one grid (`experiments/shaped_errors.py`). Steps only grow, so the protocol's bound on the error holds. Encoding the Tallow shape takes 0.24 core-s a version on a busy machine, where it took 0.025.

With float32 uploads, SmolLM2 then ended 0.0003 above float32 after 50 rounds, and was 0.0016 below it at round 25. Carried errors were 0.0005 below at
round 25. [Runs cannot tell such gaps apart](column-factors.md#how-far-equal-runs-differ), and that way needs a decomposition of each matrix and a pass that vectorises badly, so it lost.

A bit less would make the divergence four times as large, which is more than it began at. So we did not train with 5 bits, which would save 15% of the download.
Several files with different grids would multiply what each server and CDN keeps warm, and were not tried either.

## Versions with no guide

Each version fits its 6-bit grids to the columns in which the optimiser's momentum is large. Version 0, the optimiser `mean` and private rounds have no such guide.

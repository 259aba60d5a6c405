# A server rate that suits more than one model

## The problem

An earlier prototype, at width 32, scaled Muon's step to a fixed size for each weight. The same size is far too much at
width 256, and a service cannot ask every operator for a sweep.

## The step is a spectral norm

We left the orthogonalised matrix unscaled, so that `rate` is about the step's spectral norm. Final losses, in nats above
the floor, on one tuning world:

| `rate` | 0.25 | 0.5 | 0.7 | 1 | 1.4 | 2 |
|---|---|---|---|---|---|---|
| Width 16, 100 rounds of 256 phones | | | 0.408 | 0.398 | 0.397 | |
| Width 32, 60 rounds of 256 | | 0.295 | | 0.290 | | 0.299 |
| Width 64, 30 rounds of 128 | 0.369 | 0.318 | | 0.301 | | 0.310 |

That looked like the end of it, and was not. The 20M stand-in with 24 phones a round did best at 0.25 (0.565 against
0.633 after 12 rounds), and distilgpt2 with 6 phones got *worse* at 1. Muon and Adam step as far on noise as on signal.
The rate now has a factor `min(1, sqrt(phones / 256))`, which gives 0.31 and 0.15 in those two cases. The table predates
it. Adam's base rate was cut to a quarter at the same time, because it undid the 20M model's pre-training.

## Changes to Muon

Width 16, 100 rounds, two tuning worlds, from 0.395. Gaps under about 0.005 are ties.

| Change | Loss | Kept |
|---|---|---|
| Vectors at 0.3 of the step, or frozen | 0.389, 0.388 | yes, at 0.25 |
| No Nesterov look-ahead | 0.413 | |
| Tall matrices scaled up, or down, by the root of their aspect | 0.395, 0.402 | |
| Attention at half the step | 0.404 | |
| Whitening by running covariances first (`experiments/muon_variants.py`) | 0.380 | |

On one world, from 0.392: momentum 0.5, 0.7, 0.8 and 0.95 gave 0.443, 0.417, 0.401 and 0.406. Two and three
Newton-Schulz steps gave 0.396 and 0.391. Three would save 40% of the cost, but wide matrices start from smaller singular
values, and we did not test that there.

Whitening is the one real gain that we left: 0.007 at width 32. It needs two eigendecompositions for each matrix in
each round and over three times the state, on servers that are judged by core-seconds.

## Cost

One 1,250 × 1,500 layer takes 0.44 core-seconds. The cost for each weight grows with the matrix's shorter side, so
sides over 512 are cut into strips. No model in the study is that wide, so what strips cost in loss is unmeasured.

## The study's inner loop

PyTorch takes 24 ms for one 32-token step of the width-32 model, nearly all of it between operations. That is 40 minutes
for one 100-round run. `benchmarks/study/kernel.c` takes 1.4 ms and agrees to 1e-6, which made a few hundred runs possible. We
explored at width 16, but report at 32: the narrow model is short of capacity, and never showed the late swing (see `drift.md`).

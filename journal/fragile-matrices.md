# Which code costs loss, and the matrices that 6 bits harm

**Problem.** Both codes together should stay within 0.005 nats of float32. They cost about 0.02 on SmolLM2-135M and 0.007 on the stand-in.
Each figure was one run, so we knew neither which code it was, nor whether it was chance.
[Fitted grids](fitted-grids.md) and [column factors](column-factors.md) came later, and took on what is left here.

All training runs here are `experiments/code_gap.py` as it was at `d27c8f6`, run on `1ad06cc`, in one process. Runs of one seed see the same phones and text.

## Which code, and is it chance

Nats above float32 with the same seed. SmolLM2 had 24 phones a round with four windows of 32 tokens, and the stand-in 128 phones with one.
"Nudged" is float32 with each layer's update scaled by a random 1%, which shows how far two runs drift apart with no real cause. Blank cells were not run.

| | SmolLM2, seed 0: round 25 | 50 | Seed 1: 25 | 50 | Stand-in: 50 | 100 | 300 |
|---|---|---|---|---|---|---|---|
| Float32's own loss | 4.2732 | 4.1605 | 4.2613 | 4.1549 | 4.4552 | 4.2999 | 4.1276 |
| Nudged | -0.0003 | | | | 0.0002 | 0.0001 | |
| 4 bits up alone | 0.0017 | | | | | | |
| 6 bits down alone | 0.0138 | | | | | | |
| Both | 0.0247 | 0.0180 | 0.0153 | | 0.0026 | 0.0045 | 0.0064 |
| **Both, with three matrices spared** | **0.0115** | **0.0106** | **0.0074** | **0.0112** | | | |

Two seeds of float32 differ by 0.006 to 0.012, but runs of one seed agree to 0.0003, so both gaps are real.

- On SmolLM2 it is mostly the download. Sparing three matrices takes off 40 to 55%. We had expected nearly all, since they hold nine tenths of the divergence. **0.011 is left, so the aim is missed.**
  `recipe.precision = bfloat16` is the way to give it up for bytes. We did not repeat the runs through a cluster.
- On the stand-in it is most likely the upload: 6 bits move its predictions by only 0.0004, and [alone they cost the small model 0.001](packed-codes.md). **It stays at 0.006, which also misses.**
  The upload has 7% of room under 23 GB, and a fifth bit takes 22%. We did not try a search over scales, or a scale for each column.

## Where the download's error matters

Six bits move SmolLM2's predictions by a KL divergence of 0.14 to 0.19 nats on windows of 32 tokens. Packing one block at a time, block 28 alone gives 0.097,
block 11 gives 0.079 and block 29 gives 0.032. No other is above 0.002. An upload's error is each phone's own, and averages out. This one is the same on every phone.

The server could spare those matrices, since a 6-bit file may already hold any tensor as bfloat16 and released phones read it by its type. It has to know which.

| Way to find them | Result |
|---|---|
| From the weights: a large step in some group, or a large row or column | Failed. Block 28's `down_proj` looks ordinary: its largest row and column are 1.2 times the median. A step of over 6 times the median catches it, but also 14% of SmolLM2's values and 51% of GPT-2's. |
| From the round's mean update | Not built. It knows nothing at version 0, or of a layer that is seldom trained. |
| From the Fisher diagonal on real text | It names `down_proj` of blocks 11 and 28, and `up_proj` of 29. But `init` has no text. |
| **The same on random tokens** | The same three, from four passes of 64 tokens. |

The limit of 200 GB leaves 4.7% above today's 191, so `init` spares at most 3% of the blocks' values, and only matrices that cost 0.002 nats or more.
The estimate ranks matrices, but overstates the real divergence: about threefold on SmolLM2.

| Model | Estimated harm | After | Spared | CPU seconds at `init` |
|---|---|---|---|---|
| SmolLM2-135M | 0.581 | 0.050 | 3 matrices, 2.5% of the values | 12 |
| SmolLM2-135M-Instruct | 0.047 | 0.030 | 3 | 7 |
| GPT-2 | 0.027 | 0.017 | 1 | 6 |
| pythia-70m | 0.033 | 0.033 | None. Its worst matrix alone is 4.2%. | 3 |

The stand-in's estimate is 0.0004 on real text, so it has nothing to spare. A cluster keeps its layout for life, so one that 0.2.0 loaded gains nothing.

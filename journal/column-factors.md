# A factor for each column of an upload

**Problem.** Both codes together should stay within 0.005 nats of float32. [Fitted grids](fitted-grids.md) took the download's cost to nothing that we could measure, and SmolLM2 was still 0.0085 short.
Yet the upload's error is only 0.5 to 1% of the squared norm.

## Why so small an error costs

Muon raises every singular value to 1, and a gradient's fall from 0.6 of its norm to 0.002. Even noise of 0.5% is as large as the lower half of them.
This is the squared error of Muon's direction in per cent, for one middle block (`experiments/muon_error.py`). The stand-in's sum has 96 phones of 32 tokens, and SmolLM2's 16 of 128.

| Code | Stand-in: attention in, out | MLP in, out | SmolLM2: q, k, v, o | gate, up, down |
|---|---|---|---|---|
| `int4` | 36, 47 | 7.8, 16 | 65, 54, 69, 43 | 17, 23, 15 |
| A search over scales | 33, 44 | 7.2, 15 | 62, 51, 67, 40 | 16, 22, 14 |
| Clipping large columns to spare small ones | | | 63, 50, 65, 39 | 15, 20, 16 |
| Errors carried along the row, by the phone's own covariance | 35, 48 | 7.6, 17 | | |
| Uneven levels, with the search | 30, 40 | 6.4, 12 | 53, 43, 60, 31 | 12, 17, 9.9 |
| Groups of 16 | 31, 41 | 6.5, 13 | | |
| Groups down the columns | 35, 48 | 9.2, 14 | 67, 63, 17, 31 | 9.6, 22, 6.2 |
| A power of two for each column | 35, 43 | 8.6, 14 | 36, 28, 16, 24 | 5.6, 8.4, 5.9 |
| **A bfloat16 for each column** | **29, 35** | **7.0, 11** | **30, 23, 13, 19** | **4.5, 6.3, 4.6** |

The three after `int4` need no new format, and gain almost nothing. In a trained model a few columns are far larger than the rest, and they set every group's scale.

Sending each matrix's two largest components exactly would leave an eighth of the stand-in's attention gradients to round. But the phone needs a decomposition, and the server a product for each value.
We ran it for 50 rounds, when no code's cost shows yet, and stopped. A rotation shared by all phones would need totals of its own beside those of float32 phones, and was not tried.

## How far equal runs differ

The first runs showed gaps of 0.012 to 0.014 by round 50, and those were not the codes'. The sample for the [makers' votes](one-vote-a-maker.md) is drawn from the trace's last bits, so any rounding
redraws it and every rate takes another path. Two float32 runs that differed only in that sample were 0.012 and 0.014 apart at rounds 25 and 50.
`experiments/code_gap.py` therefore gives both runs of a pair the same sample. `benchmarks/cluster_text.py --paired` does so through a cluster. Its servers start through a wrapper that fixes the sample,
since a setting for that would let an operator give the secret away. It also plays exactly the goal's phones, because a fleet's cohort depends on timing.

## Training

Nats above float32 with the same seed, under the learning rule of `d27c8f6`. SmolLM2 had 24 phones of 128 tokens, and the stand-in 128 of 32. "Nudged" is float32 with each matrix
scaled by a random 1%. Blank cells were not run.

| Up, down | SmolLM2, seed 0: round 25, 50 | Seed 1 | Stand-in, seed 0: round 100, 200, 300 | Seed 1 |
|---|---|---|---|---|
| Float32's own loss | 4.2296, 4.1153 | 4.2178, 4.0985 | 4.3076, 4.1803, 4.0892 | 4.3142, 4.1879, 4.0859 |
| Nudged | | 0.0018, 0.0023 | | -0.0005 at 100 |
| Float32, fitted grids | -0.0016, 0.0003 | | | |
| `int4`, float32 | 0.0025, 0.0040 | | | |
| `int4`, fitted grids | 0.0061, 0.0085 | | 0.0022, 0.0035, 0.0050 | |
| **Factors, fitted grids** | **0.0007, 0.0027** | **0.0016, 0.0055** | **-0.0007, 0.0015, 0.0041** | **0.0090, 0.0030, 0.0038** |
| Factors, carried errors | 0.0004, 0.0003 | | | |

The stand-in ends within 0.005 in both seeds, though one was 0.009 above at rounds 100 and 125. SmolLM2's mean is 0.004, and one seed is just over. A pair is good to about 0.002,
so **the aim is met on average, with no room to spare**. Two seeds do not prove the factors' gain on the stand-in.

Muon later [evened out columns](wide-models.md) from step 51, which could have magnified the rounding of quiet ones. It did not. With that step, and a stand-in pre-trained afresh, seed 0's pair was 0.0047 apart at round 50 and -0.0018 at round 300.
With [the limit on swings](swings.md) as well, it ended 0.0024 apart, and SmolLM2 through a cluster 0.0022. [The studies](../benchmarks/learning.md#what-the-codes-cost) have those two.

## The format

The factors follow the groups in the same `U8` tensor, so the header, the log and the groups' addresses are as before. They add 0.5% to the Tallow shape's upload, which makes 21.6 GB for 5,000 phones.
The recipe asks for them in a new field, because phones of 0.2.0 answer a `wire` that they do not know with float32.

A group no longer has only 16 values, so the kernel loses its table, and its short way to the norm. Milliseconds for one update (`benchmarks/fold.py`, busy Zen 5):

| | Norm | Fold, n = 4 | n = 32 |
|---|---|---|---|
| AVX-512: `int4`, with factors | 0.22, 0.93 | 0.84, 0.68 | 0.43, 0.53 |
| AVX2: `int4`, with factors | 0.31, 1.61 | 0.97, 1.13 | 0.88, 1.20 |

With AVX2 that is 1.5 ms an update, or 8 core-s in a round of 5,000. `recipe.factors = false` gives it back. A norm with a rule of its own for these tensors might save a third of that.

Encoding a Tallow update takes 22 ms in Python and 112 in Java, against 6 and 54 without factors. Decoding is unchanged.

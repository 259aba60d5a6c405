# Four bits up and six down

**Problem.** A float32 round moves 150 GB up and 944 GB down, which is most of the servers' cost and all of a phone's data plan.
An earlier study put the cost of 4-bit uploads at 0.003 nats and of 6-bit downloads at 0.001. The codes had to fit 23 GB and 200 GB,
stay within 0.005 nats together, and leave the exact totals as they are.

Timings are from a 32-vCPU AMD EPYC virtual machine with AVX-512, at a load average of 10 to 75. Trust the ratios.

## The format

| Choice | Why, and what lost |
|---|---|
| A packed tensor is one `U8` tensor, a row for each group, with the scale in the row | It is still a safetensors file, so the parser, the limits and old phones are untouched. Scales in a second tensor would double the header and the streams that the fold reads. |
| Groups run through the flattened tensor | The study's groups stopped at the end of a row. That is the same for widths that the group divides, but an adapter of rank 8 would pay for 32 values a row. |
| A scale for each group, applied before the rounding to integers | `code × scale` is exact in float32, so the norm, the multiplier and the totals need no new rule, and types mix in one sum. One integer multiplier for a layer would fold faster, but has int8's fault (below). |
| Low nibbles are values 0 to 15, and high ones 16 to 31 | One widening load and one shift give two whole vectors, in order. |
| Vectors and matrices under 1,024 values are not packed | They are 0.3% of Tallow's values. Norm weights sit near 1, where a coarse grid hides their movement. |
| A head is downloaded as bfloat16 | We packed it at first. In 6 bits pythia-70m's head added 0.19 nats on the phone, against 0.01. After 20 rounds the loss was 4.863, against 4.764 with a bfloat16 head and 4.757 in float32. |
| The 6-bit step is at least the group's peak over 128 | `least` is a bfloat16. In a group from 1.00 to 1.01 its rounding alone would be 25 steps, and the study's formula would clamp. |
| The grid's shift comes from the version, the tensor's name and the group's number | Whoever redoes a layer gets the same bytes. bfloat16 leaves only 4 to 8 distinct shifts, so a fifth of the error stays after averaging over versions. |
| A layer stored without a 6-bit file is served as bfloat16 | Versions are immutable, and manifests are signed. Such a layer gains the file at its next step. |

With the bench's churn, 1,500 phones sent 6.45 GB and fetched 57.3 GB. That is 21.5 GB and 191 GB for 5,000. Encoding a whole version in 6 bits takes 18 ms of one core.

## How to round an upload

We first shipped random rounding, reasoning that a mean over 800 phones forgives noise and keeps bias. That was wrong. A phone's gradient is
mostly noise itself, so the mean shrinks as fast as the rounding noise does, and the gradient's own noise already dithers most values.
This is the error of one block's mean, over its norm (`experiments/rounding_bias.py`, 32 tokens a phone):

| 1, 32 and 512 phones | int4, nearest | int4, at random | int8, nearest | int8, at random |
|---|---|---|---|---|
| Stand-in | 0.104, 0.100, 0.051 | 0.147, 0.142, 0.072 | 0.030, 0.028, 0.016 | 0.043, 0.040, 0.023 |
| SmolLM2-135M | 0.010, 0.011, 0.008 | 0.046, 0.041, 0.018 | 0.050, 0.055, 0.042 | 0.236, 0.217, 0.098 |
| GPT-2 | 0.092, 0.073, 0.028 | 0.132, 0.103, 0.038 | 0.450, 0.384, 0.224 | 0.836, 0.821, 0.309 |

The loss agrees. These are nats above float32 on real text, with 6-bit downloads, 128 phones and the same seed (`experiments/code_variants.py`).
Each is one run, from when the head was packed too. Float32 went from 5.506 to 4.601 on the small model, and from 5.140 to 4.149 on the stand-in.

| Upload | Small: round 100 | 150 | 300 | Stand-in: 100 | 300 |
|---|---|---|---|---|---|
| Float32, so the download's cost alone | 0.0013 | 0.0005 | | | |
| 15 levels, at random | 0.0075 | 0.0067 | 0.0091 | 0.0094 | 0.0134 |
| 16 levels, at random | 0.0043 | 0.0045 | | | |
| 15 levels, nearest (the earlier study's) | 0.0039 | 0.0041 | 0.0047 | | |
| 16 levels, nearest, the peak at 8.49 | 0.0027 | 0.0029 | | | |
| **16 levels, nearest, the peak at 8** | **0.0026** | **0.0020** | **0.0026** | **0.0034** | **0.0055** |

The stand-in's 0.0055 just misses the 0.005 that we aimed for, with so few phones. With a bfloat16 head, as now, it was 0.0060. `docs/learning.md` has the current figure.

The cost follows the variance of the rounding. A signed scale turns each group's longer side to the level -8, which uses the sixteenth code and takes
about 30% off that variance. With the peak at 8.49, every group's largest value would be 6% short on every phone, for no gain.
The rounding is the phone's choice, so a better one needs no change on the servers. We did not try a search over scales, or uneven levels.

int8 keeps one scale for a layer and now rounds at random, because the earlier study traced its 0.019 nats to whole rows of the head that
rounded to zero on every phone. That takes its encoding from 8 ms to 22. On both hub models it is far less exact than int4 at nearly twice the bytes,
and in a block the random rounding was the worse one up to 512 phones. It remains for the apps that have it.

## The kernel

Milliseconds for one update of 7.5 million values (`benchmarks/fold.py`, the lower of two runs). Reading its 4.2 MB takes 0.14 ms, and one
pass over the 30 MB of sums that it touches takes 1.1. So the floor of a fold is 0.14 + 1.1 / n, for n updates to a layer.

| | Norm | Fold, n = 1 | n = 4 | n = 32 |
|---|---|---|---|---|
| The floor | 0.14 | 1.24 | 0.42 | 0.17 |
| Plain loops, left to GCC 12 | 3.8 | 3.2 | 3.3 | 2.2 |
| AVX2 | 1.2 | 1.6 | 0.83 | 0.79 |
| **AVX-512** | **0.39** | **1.21** | **0.54** | **0.32** |
| Float32, for comparison | 1.1 | 2.0 | 1.2 | 1.8 |

- We expected the compiler to vectorise the plain loops, as it does the float32 ones. Built for AVX-512 or AVX2, they stayed near 2.5 ms. They remain for other processors.
- A group has 16 possible values. AVX-512 rounds those once, in one register, and each code is then a permutation: 11 instructions for 32 values. AVX2 holds the 8 magnitudes and adds the sign afterwards.
- The norm keeps the protocol's 32 float64 lanes, so each lane waits for one fused addition a group. That, and not memory, is its limit. [Most tensors now avoid the lanes](cost-of-a-byte.md), with the same bits.
- The exact peak would cost as much as the norm. The bound for overflow is instead 8 times the largest scale, and at most the norm, since a huge scale over zero codes would otherwise make it useless.
- The sums are now seven times the update, so what matters is how many updates share a pass. The limit rose from 6 to 32.

## The phone's side

[The benchmarks](../benchmarks/parts.md#the-client) have the current figures. The first run of `benchmarks/phone_codes.py` showed two gaps, and neither was in the codes' arithmetic.

| For the Tallow shape | Before | After |
|---|---|---|
| Java hashing a 37 MB download. BLAKE3's state was in an array, and each round allocated. | 430 to 570 ms | 115 to 250 ms |
| Python decoding it. Each tensor was too small to get huge pages. Filling that much memory takes 31 ms. | 100 ms | 42 ms |

Java's hash is still 15 times slower than the vectorised library that Python uses, and is still its largest step.

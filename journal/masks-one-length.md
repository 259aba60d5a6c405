# One length for every masked phone

## The problem

In 0.5.0 the server chose how loud each masked phone was. It [guessed a step](masks-steps.md) for each maker from earlier rounds, learnt gains for each row and column, and gave weights by device class and examples.
Models that tested masked rounds on real servers found 31 ways in which they failed, and most had that one cause.

- A wrong guess wrapped an honest sum, which was published 72% off, or dropped it. More steps, more agreement, a tensor that woke up and a fresh LoRA adapter each did that.
- An operator that chose on purpose could hush nine phones of ten, by a step, a class, a price or a kit, and read the tenth.

## The options

| | Sums | Secrecy | Upload |
|---|---|---|---|
| Better guesses | Any guess can be wrong, and the receipt is already given | No change | 7.5 MB |
| [Bands](experiments/masks_in_bands.patch): each tensor, times its weight, is brought into a range of lengths that follows its maker's last round | Passed 13 of the 21 cases on sums. Very uneven deltas ended 50% off | A tiny rate still bared a phone, at a cosine of 0.85. Its figures told who moved each tensor, and it branched on secrets | 48% more |
| **One length and one weight** | No honest sum can wrap, and nothing is guessed | No field sets a phone's loudness | 11.2 MB |

The patch for bands applies to `ed39892f`. Its figures are those of the model that built it.

## The design

- **The length follows from the bits and the largest bucket.** A phone cuts each rotated value to `L = 15/32 × 2^bits / most_phones - 1` steps, and sends a root mean square of L/5. The 1 pays for its rounding and its mask's error.
  A first sketch had no cut, and relied on five deviations: up to four values in 1.9 million wrapped when 74 phones agreed. With the cut none can.
- **A sixteenth of the range is never used.** 512 values of garbage miss it with a chance of 4e-15, even in a full bucket. A test of variance would pass a bucket that is a tenth garbage.
- **Sizes travel in the figures.** The server scales a bucket by its phones' mean clipped norm and mean weight. Those figures now decide the step, so one that too few holders bear out makes the server ask the rest.
- **Rows and columns that hold only rounding are zeroed.** The sketch zeroed every line under a threshold. That would starve a tensor that is faint all over, so faint lines stay if over three quarters of them are above the rounding's median.
- **Zeros are left out,** and prices do not scale a delta. Random filler in place of zeros was rejected: a projection removed it, to a cosine of 0.995.
- **The terms name the kit and the comparison's precision.** Phones sign whether they used a kit, and holders add only phones that agree on it.
- **A phone has one report.** Its slot is the set of parts that it has. The sketch had four kinds, and the client's interface also allows a comparison with no score of the base, so there are eight.
- **Each layer's codes have a checksum,** so a damaged body is refused before its receipt.
- **Under a budget** the arithmetic stays. The grain suits a quarter more than the whole goal, and a maker is held to that many. All makers share a fixed range of losses.

A round that 0.5.0 left open is opened by `migrations/old_buckets.py`, under its own plan rules, since holders may have voted.

## Why not the exact weighted mean

An exact weighted mean lets whoever sets the weights hush a phone, and whoever sets the clip or the model do so by lengths. Any bound on their spread is a bound on the mean's exactness.
With a quarter of the phones at 25 times the others' examples, the sketch's versions were 100% from the mean weighted by examples. So `learning.weights=examples` is refused under masks.

## What it costs

Apps and key holders must be updated.

### Learning

`python -m benchmarks.study.masked` ran the narrow model with 5,000 phones a round, from a loss of 5.0063. There is one seed, and the runs are paired.

| Round | 500 | 1,000 | 1,500 | 2,000 | Of the gain |
|---|---|---|---|---|---|
| No masks | 4.2104 | 4.1481 | 4.1137 | 4.0897 | |
| 12 bits | 4.2189 | 4.1621 | 4.1337 | 4.1128 | 97.5% |
| 11 bits | 4.2426 | 4.1848 | 4.1571 | 4.1385 | 94.7% |

We had guessed that 11 bits would do, from the sketch's 98.6% after 200 rounds. The cut and the unused range take the length from 2.77 steps to 2.39, and the sketch's runs zeroed no lines.
At round 250 it had 4.3014 at 11 bits, and this design 4.3091. At 12 bits both had 4.296. The two causes were not told apart.
The aim is 97%, so servers give at least four steps, which is 12 bits for buckets of 74. The gap at 12 bits was still growing at the end.

**The aim for drift is missed.** No maker's loss should rise more than without masks. From round 600 on, the most that one stood above its best was 0.0126 at 12 bits and 0.0125 at 11, against 0.0087. Six makers of nine rose more at 12 bits, though all ended below their loss at round 600.
Importance is uncorrected under masks, which may be the cause. [A later run without it](masked-steering.md#taking-the-layers-in-turn) rose as much.

On real servers, distilgpt2 went from 5.2616 to 4.7279 in 20 masked rounds, and to 4.7304 in the paired run without. A fresh LoRA adapter at 16 bits went from 4.02 to 2.77 in six rounds, where an unpaired run without masks had reached 2.74.

### Servers

`layerfold bench --lean --tls --phones 5000 --senders 200 --processes 8`, flat out with no downloads, on 32 AMD EPYC vCPUs. `ed39892f` and `aea6ab14` ran in turns, on new seeds, and every total was verified.
The second also has the other fixes made until then, among them the check of masked sums. The first old run and the last new one met a busy host.

| Three runs each | Core-seconds | Receipt p99, s | Round, s | MB an upload |
|---|---|---|---|---|
| Plain, before | 108, 78, 80 | 7.4, 5.1, 4.9 | 17, 14, 15 | 4.2 |
| Plain, after | 81, 82, 102 | 4.9, 5.1, 7.4 | 14, 15, 19 | 4.2 |
| Masked, before | 190, 143, 152 | 9.1, 8.5, 9.9 | 37, 28, 29 | 7.5 |
| Masked, after | 282, 266, 376 | 13.7, 15.0, 18.1 | 57, 57, 77 | 11.2 |

## The long study again

With phones spread more evenly over the blocks, 2,000 rounds took the narrow model from 5.0110 to 4.0921 without masks, 4.1161 at 12 bits and 4.1433 at 11. That is 97.4% and 94.4% of the gain, on one seed.
After round 600 the worst rise of a maker's loss was 0.0071, 0.0047 and 0.0073. So the worst maker drifts no more under the default, though seven of the nine rose further than they did without masks, by up to 0.0021.

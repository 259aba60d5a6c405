# One grid for a layer and round

## The problem

Each update was rounded to 15 bits of its own size ([why](fold-arithmetic.md)). A lean upload has 4 bits a value, so most of those 15 only kept its own rounding error exact.
A sum of eight took 22 bits a value, and real gradients spilled into the 64-bit part within 128 updates. [A commit's own sum](own-sums.md) could not be much smaller than its bodies.

## What the grid must follow

The plan was one step for all, 5 or 6 bits below the usual root mean square. That rested on the matrices of one block of distilgpt2. `experiments/grid_errors.py` tries other layers,
with 32 phones' real gradients. Each cell is the error of Muon's step in the layer's worst-hit matrix, against the step from gradients with no code at all.

| Layer | Median value over the rms | The 4-bit code alone | With 8 bits below the rms | 6 bits | 4 bits |
|---|---|---|---|---|---|
| distilgpt2, block 2 | 2^-2.0 | 0.40 | 0.41 | 0.41 | 0.48 |
| The stand-in, block 12 | 2^-3.4 | 0.57 | 0.58 | 0.68 | 1.00 |
| pythia-70m, block 5 | 2^-4.7 | 0.56 | 0.57 | 0.63 | 0.85 |
| SmolLM2-135M, block 28 | 2^-6.6 | 0.58 | 0.80 | **1.05** | 1.27 |
| The stand-in's head | 2^-7.7 | 0.31 | 0.32 | 0.43 | 0.64 |

So the plan was wrong. In some layers one matrix, or a few columns, hold nearly all of the norm. A grid that follows the norm rounds the rest to zero, and Muon then
brings what is left of them back to full size. Those layers' sums were also the smallest (7.6 bits for eight updates, against 11.4), which is the same fact seen from the other side.
About 4 bits below the *median* value costs every layer alike, and little.

## Options

| Option | Bits | A wrong guess | Verdict |
|---|---|---|---|
| 15 bits of each update | 22 for eight updates | Costs nothing | Kept for uploads that are not packed. Whoever pays for float32 wants its precision. |
| One grid, from the usual norm | 7.6 to 12 at 6 bits | Loses quiet matrices always, and whole updates when the phones' rate falls | No |
| Each update on a grid from its own median | About 1.3 more, computed: a sum is as fine as its finest update | Cannot happen | Nearly chosen, since it needs no state |
| A grid for each tensor or column | The fewest | | No. A receipt has one multiplier a layer, and makers' checkers depend on that. |
| **One grid, from the median of the last mean, and no update coarser than its own median allows** | 11 to 12 on even values | Costs bytes | Chosen |

The close notes each mean's *evenness*: its median magnitude over its root mean square. The next round's grid is 5 bits below the usual weight, times the usual root mean square, times that.
An update that the grid would leave under 2 steps for its own median goes on a finer one. That covers the first round, a fall of `recipe.rate`, a maker whose weight was cut, and a maker that sets out to
coarsen the grid. The median comes from 127 values, read while the norm has them in the cache, and was 1% of the working threads' time.

## What it costs in learning

`experiments/grid_learning.py` runs the product's policy with the same phones, text and samples under each rounding. Held-out nats at the end, for seeds 0, 1 and 2:

| | 15 bits | The grid | By the norm, unguarded |
|---|---|---|---|
| Narrow model of width 32, 640 phones, 200 rounds, from 4.7535 | 4.0726, 4.0764, 4.0730 | 4.0733, 4.0749, 4.0727 | 4.0775, 4.0820, 4.0767 |
| SmolLM2-135M, 48 phones, 24 rounds, from 4.3370 | 3.9741, 3.9669, 3.9759 | 3.9692, 3.9673, 3.9744 | 3.9768, 3.9687, 3.9710 |
| Private, width 16, ε = 8, 200 rounds, from 5.0006 | 4.5476, 4.5480, 4.5483 | 4.5480, 4.5480, 4.5485 | |

In no pair did the grid cost over 0.0007 nats, against a bar of 0.002. The grid by the norm cost the narrow model 0.004 to 0.006. We expected it to hurt SmolLM2 far more, and in 24 rounds it did not show:
those pairs differ by up to 0.005 either way, and only a few of its 30 blocks are lopsided. The runs round with the product's rule written out again, in floating point, and not through its kernel.

**Private rounds keep the grid that they had.** It was always one for the period, and the run above makes it as coarse as it is on 1,875,000 values. A coarser one would gain little. No length may depend on the values there, so a sum
takes the bits of its bound, which is 21 and the logarithm of its updates. And the bound on a phone's norm must allow for the worst rounding, so each bit given up doubles the signal that is lost to that.

## The 64-bit part

The bound on a running sum adds up the updates' peaks, which seldom meet. When it is reached, a plain round now measures the sum, and goes on in 32 bits if half the room is left. A private round may not look.

# The width of the sums, and the passes over an update

**Problem.** Sums must be exact in any order, so they are integers. Their width sets the cost of every fold and every commit. A narrow sum needs a scale, and the first
round of a new model has nothing to guess one from. The mean must be within 1e-4 of the float64 mean, relative to its norm.

All of this is in `experiments/fold_arithmetic.py`.

## Precision

One layer, and 2,500 updates of log-normal size with the population's example counts as weights. The clip is three times the guessed norm. Each cell is the mean's relative error.

| True size over the guess | Each update on its own scale | int64, one scale | int32, one scale that cannot overflow | int32, 15 bits of the guess |
|---|---|---|---|---|
| 100 (all clipped) | 3.5e-6 | 1.9e-12 | 4.2e-6 | 4.3e-7 |
| 1 | 4.0e-6 | 4.9e-12 | 1.1e-5 | 1.1e-6 |
| 0.1 | 4.0e-6 | 4.9e-11 | **1.1e-4** | 1.1e-5 |
| 0.01 | 3.8e-6 | 4.9e-10 | **1.1e-3** | **1.1e-4** |
| 0.001 | 4.0e-6 | 4.9e-9 | **1.1e-2** | **1.1e-3** |
| 0.0001 | 4.0e-6 | 4.8e-8 | **0.15** | **1.1e-2** |
| 0.000001 | 4.0e-6 | 4.9e-6 | **1.0** | **0.89** |

One scale fails silently when updates are ten or a hundred times smaller than guessed, and the error at 1.0 means that every update rounded to zero. The third column is flattered,
as it knows the round's total weight in advance. The fourth would need the same spilling as the first.

We feared that updates on different scales would fill the 32-bit part quickly. It was emptied into the 64-bit part 1 to 4 times in the 2,500. These values are Gaussian: heavy tails would raise that.

## Speed

Thread core-s per GB of float32 update, with skewed layers and bodies that are not in the cache. The range is over five interleaved runs on a 32-core AMD EPYC virtual machine with AVX-512, at a load average of 84 to 89.

| Step | The product | The other side |
|---|---|---|
| Digest | XXH3-128: 0.036 to 0.043 | BLAKE3: 0.28 to 0.32 |
| Norm and peak | C: 0.042 to 0.052 | NumPy in blocks: 0.28 to 0.33 |
| Fold | C: 0.074 to 0.085 | NumPy in blocks: 0.24 to 0.29 |
| Fold, in C | int32: 0.074 to 0.085 | int64: 0.21 to 0.23 |
| Copy and BLAKE3 the touched sums | int32: 0.30 to 0.37 | int64: 0.66 to 0.79 |
| Digest, norm and fold together | Three passes: 0.15 to 0.18 | Two: 0.16 to 0.19. One: 0.16 to 0.19. |

**Fusing gains nothing**, which we did not expect. Three passes read 30 MB three times, but each is a plain stream, and doing all three on a 256 KiB block while it is in the cache was 1 to 8% slower.
The blocks were driven from Python, so a loop in C might win that back. It would not pay for what one pass needs: the multiplier depends on the norm, so phones would have
to declare their norms, and an update that then failed its checks would have to be subtracted again.

## Choice

- **int32, each update rounded on its own scale.** It is as safe as int64 against a bad guess. int64 folds at 2.7 times the cost, and doubles the bytes of every commit, which are
  [most of the cost at the customer's pace](sums-or-copies.md).
- **The C kernel.** NumPy would add about 0.45 core-s per GB at this load, or 68 core-s a round, and its norm would not follow the protocol's order of additions.
- **Three passes**, with every check before the fold.

## Several updates in a pass

Claims come in batches, so several updates reach a popular layer together. `experiments/fold_passes.c`, one core, in core-s a GB of updates:

| Way | |
|---|---|
| One update at a time | 0.057 |
| The same with software prefetch | 0.061 to 0.068 |
| Four updates, a block of 250 KB or 16 KB of each in turn | 0.057, 0.051 |
| **Four updates, 512 bytes of each in turn, with the sum's block in registers** | **0.038** |

We expected blocks that fit the cache to be enough. What helps is reading several streams at once. Eight at once were slower than six (0.051 against 0.038). In the aggregator the fold went from about 0.105 to between 0.065 and 0.085, on a busy machine.
Prefetching did nothing for the norm either (0.030), which is hardly slower than from the cache (0.028).

The kernel also writes to a second array, so freezing a sum for a commit is now a swap and not a copy. The price is unchanged: 8 bytes a value, which is 3.6 GB for a model ten times Tallow's.
One array would do if folds waited while their layer was being stored, but then a slow storage node would stop uploads.

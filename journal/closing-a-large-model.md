# Closing a large model

## The problem

A round of 351M parameters had to close in 15 s within 6 GB. A layer's step ran on one thread, and memory allows few layers at once. The ordinary 45M round also pays 9 to 10 core-s for its close.

Our earlier figures were of a model's first closes, which read no state and keep no average. `benchmarks/large_model.py` therefore starts from a version 0 that looks trained.
All figures are from a shared 32-vCPU Zen 5 at a load average of 20 to 50, where runs in turn differed by a third. Its environment pins OpenBLAS to AVX2 kernels, and we left that so.

## Fewer passes

NumPy wrote a float64 copy of a layer for each product, and two temporaries for each blend. `learning/_passes.c` has four loops for those. `experiments/reducer_stages.py`, old and new at once on one core, in core-ms a layer:

| | 1.9M values | | 14.6M | |
|---|---|---|---|---|
| | Before | After | Before | After |
| Adding two shares | 6.8 | 3.5 | 73 | 50 |
| Old weights viewed in their file, and not copied | 2.7 | 0.7 | 24 | 7 |
| The momentum's lengths | 7.6 | 3.1 | 71 | 33 |
| Five products | 9.5 | 1.9 | 69 | 18 |
| The average | 2.3 | 0.9 | 33 | 13 |
| Muon, now 2,048 columns at a time | 115 | 126 | 586 | 590 |
| Six files, unchanged but for threads | 20 | 21 | 182 | 200 |
| All, with smaller stages | 193 | 176 | 1,177 | 1,024 |

We expected the columns to be faster, from the cache. They are not, and stay because they bound a thread's memory.

Three clusters of the 45M model at once, in aggregators' core-s for closes 2 to 5 of `benchmarks/close.py`:

| | Mean | Range |
|---|---|---|
| Before | 4.8 | 4.4 to 5.3 |
| Fewer passes | 4.3 | 3.8 to 4.7 |
| And [one pool](one-memory-setting.md) | 4.4 | 4.0 to 4.8 |

So the ordinary close gained about a tenth of its aggregators' time, and no more. The pool saves the fresh pages of sums, drafts and served files, which this meter does not cover.

## The floor

Muon is 70% of that arithmetic, and half of Muon is four eigendecompositions of 392 rows, at 16 ms each. Its products already run at about 45 GFLOP/s in float64 and 90 in float32.

| Not built | Why |
|---|---|
| Iterating on the Gram matrix in float64, with symmetric products | From the products' times, 34 ms a strip. |
| A decomposition in float32 | NumPy has none, and [a float32 Gram matrix](cost-of-the-close.md#muon) already erred by 5.9e-4. |
| Iterating on square strips themselves | 7 ms a layer by the same times, for a second algorithm and eight times the error. |
| Shorter strips | They change the step, which makers check. |

## Threads and turns

A layer of over 4M values hands its strips, and then its files, to eight threads. Strips do not overlap, so the bits are the same. Smaller layers fill the cores by themselves.

Within 6 GB only two layers fitted at once, while a replay's 1.7 GB stood idle. Further layers now borrow that room, and are cancelled and begun again if a replay starts.
Holding them at a gate instead would not do: a layer that waits for a dead peer's share already holds 22 of its 38 bytes a value.

| 351M, one run each | Cores | Close, s | Aggregators' core-s | Largest process, GB |
|---|---|---|---|---|
| Two aggregators and one node, 22 layers: before | 3, shared with tests | 23.3 | 43 | 6.8 |
| After, with no bound | 3 | 14.8 | 36 | 6.0 |
| Three of each: before | 24 | 18.0 | 52 | 7.6 |
| Within 6 GB, two layers at once | 3 | 22.1, 26.3 | 50, 46 | 3.3 |
| The same | 24 | 16.5 | 45 | 3.4 |
| **With borrowed room** | 24 | 11.4, 14.5 | 61, 58 | 4.7 |
| That, with one killed at the seal | 24 | 25.4 | 46 | 4.8 |
| 1,008M: two aggregators of 16 GB, one node, and a first close | 24 | 35.9 | 87 | 11.5 |

The large close is shorter, and no cheaper. The bound may cost receipts too: flat out, their p99 was 3.6 s in the run before, and 4.5 to 13.3 s in those within 6 GB, whose commits are small.
The load varied too much to say how much of that is the bound.

In a profile of a close on three cores, 18% was Muon's products, 13% the first touch of the pool's pages, which later rounds do not pay, 8% BLAKE3 and 5% copies.

## The disk

Three runs on a machine of their own closed in 24.7, 7.5 and 21.8 s, for much the same processor time. We suspected a time-out of 15 s. A fourth, of 19.1 s on a busy machine, logged none in any aggregator.
Its one virtual disk, under all three nodes, was 70 to 100% busy in every second: the close wrote 13 GB and read 8, and writes ran at anything from 0.2 to 1.3 GB/s.
So this close takes as long as its bytes do. Nodes with a disk each would have a third of them each, which we have not measured.

# A probe that fits in a phone

## The problem

A phone ranks layers by the gradient norms of one batch, and then trains a few. Done plainly, the probe
holds a gradient for every layer in reach. On the stand-in in bfloat16 that is 40 MB, as much as the weights, on a phone
that trains only two layers because it has no such memory. It also holds every block's activations, which
is why cheap phones could reach only the top third, and reach that follows price is what makes the model drift.

## Gradients

| Option | Gradients held | Cost in forward passes, at full reach |
|---|---|---|
| Keep them all, and use the chosen ones as step 1 | 25 layers | about 9 |
| Take each norm and free the gradient, then start again | 1 layer, later k | about 11 |
| **Rank as they arrive, and free whatever is out of the lead** | k + 1 layers | about 9 |

The first two rows are counted, not run. The third works because the choice is a top k over scores whose random part
does not depend on the norms. A layer that has not arrived scores lowest, so a layer that has dropped out of the top k can
never come back. The trainer calls the ordinary `choose` with one seed after each layer, and a test compares the
result with a full probe followed by `torch.optim.SGD`.

## Activations

`python benchmarks/standin_phone.py`, bfloat16, two layers trained, one core. Memory is the allocator's peak beyond the weights.

| Blocks reached | Recompute | 128 tokens: MB | core-s | 1,024 tokens: MB | core-s | GFLOP at 128 |
|---|---|---|---|---|---|---|
| 8 | no | 21 | 0.34 | 104 | 2.32 | 32 |
| 8 | yes | 16 | 0.43 | 65 | 2.86 | 39 |
| 12 | no | 24 | 0.41 | 130 | 2.49 | 37 |
| 12 | yes | 17 | 0.59 | 67 | 3.10 | 46 |
| 24 | no | 31 | 0.55 | 209 | 3.51 | 49 |
| 24 | yes | 18 | 0.81 | 73 | 4.33 | 69 |

With recomputing, depth costs almost no memory: 2 MB from 8 blocks to 24. So memory need never limit reach. Battery
still can, because the cheapest phone would do 2.1 times the work. Recomputing always would waste 23 to 47% on phones
that do not need it, so `Costs.plan` turns it on only when it buys depth or a layer, and prefers depth to breadth.

The planned memory was 8 to 38% above the measured peak in every row, and never below.

## bfloat16

A forward and backward pass takes 0.15 s in bfloat16 and 0.27 s in float32. But a step under 1/512 of a weight
vanishes when added to it in bfloat16, and "trained minus downloaded" would then be mostly zeros and rounding. So the delta
is its own float32 sum of steps, and the weights are set from it before each batch.

## Smaller things

- PyTorch's fused attention spent 21% of a pass at a context of 32, nearly all of it going backward. Two plain products take about 7%.
- Raising glibc's mmap threshold in the workers removed 7,500 page faults a phone, worth 4%. We left it out.
- Pre-training on eight threads fell from 5 steps a second to 0.9 when other jobs took the cores, because every operation waits for its slowest thread. Eight processes that step on shared weights without waiting made 7.3 a second under a like load. They needed about 1,700 steps to reach the loss that the threads reached in 1,300.

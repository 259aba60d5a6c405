# One round loop and one kernel for the studies of learning

There were three studies, each with a loop of its own: generated text on a float32 kernel, real text on PyTorch, and long runs on a narrow bfloat16 kernel.
What one could do the others could not. Only the narrow one ranked by importance or had a hostile maker, only PyTorch's had the codes, and none could stop and go on.
So the default recipe had never been run whole in one process. And PyTorch's took 38 core-seconds for a round of the stand-in, or 11 core-hours for 1,000.

`benchmarks/study/` now has one loop. Its gradients come from `kernel.c` for a stand-in of any shape, and from PyTorch for a hub model.

## The roofline

The processor is a Zen 5 with AVX-512 BF16. A loop of nothing but `vdpbf16ps` gave 430 GFLOP/s on one core, and 243 to 421 on each of eight at once, on a shared virtual machine.
A phone has 32 tokens, and the stand-in's matrices have 19.9M weights.

| For one phone | GFLOP | At 430 GFLOP/s, ms | Measured, ms |
|---|---|---|---|
| Up | 1.27 | 3.0 | 3.5 |
| Down, and every layer's norm | 1.43 | 3.3 | 4.7 |
| Four layers' gradients, clipped and summed | 0.20 | 0.5 | 1.6 |
| Their 4-bit codes | | | 0.6 |
| **A phone of ours** | 2.9 | 6.8 | **10.4** |
| **A phone of FedAdam** | 3.8 | 8.9 | **11.2** |

Those are the best of three passes over 64 phones, beside seven busy processes. They are 65% and 79% of the roofline, which leaves out attention, norms and memory.
With the product's close and 6-bit download, a round takes about 14 core-seconds for either method. That is 2.7 times as fast as the 38 on record, which we did not time again on this processor, and ours now also does importance and both codes.
The rest of the headroom is worth about an hour of one core in a run, so we started the runs and left it.

## What makes it fast

- **A norm without the gradient.** Importance needs all 25 norms before the phone chooses. The narrow study took every gradient and then ran the whole pass again.
  A matrix's gradient is `dy xᵀ`, so its squared norm is the sum of `(dyᵀ dy) × (xᵀ x)` over pairs of tokens. That costs an eighth of the gradient at width 256.
  The kernel keeps `x` and `dy`, Python chooses with the product's own functions, and only the chosen gradients are formed.
- **Eight phones go through a block together.** The weights are 40 MB each way, which one phone at a time would read from memory in every 7 ms.
- **The code is applied in place**, on 16 groups at a time. On one phone's gradient it gave the product's values on all of a block's matrices, and on 99.75% of the head's. It multiplies by a reciprocal where the product divides.

At width 16 memory decides, and not arithmetic. A phone keeps 0.3 MB, and took 84, 77, 133 and 148 µs in passes of 2, 16, 32 and 64 phones. We had guessed 64, to spare Python.

## Checks

Against PyTorch in float32, a random stand-in's gradients differed by 0.3% on the head and up to 3% on the blocks.
The test keeps every neuron away from its kink, where bfloat16 can switch it, and asks for 2% on every tensor.
Other tests compare the round's total with the long way round, and a run that was stopped with one that was not, bit for bit.

## What changed for the figures

- Text is dealt without replacement. No token comes twice until a maker's text has run out, and the curve records the passes.
- Phones rank by importance on every model, as the recipe says. A pushing phone ranks by its honest gradient, and no longer by the pushed one.
- Private rounds no longer follow whose turn it is on the stand-in, as they never did on the narrow model. Every phone has new text, so it changed only which were drawn.
- The rule of release 0.2.0 is gone, and with it the summary's keys that have `released` in them. It was patched into today's, so it broke with every change.

## The study on generated text

It went too. Every finding since the first release has come from real text, and it alone needed several steps on a phone, and so a second kernel.
`benchmarks/convergence.py` at `142b742` still runs it. These were its results, under release 0.2.0 and with no phone recomputing.

The model is the stand-in at width 32, pre-trained on a generic language. Nine makers write different dialects. A round counts 256 phones, with Q = 5, and each
takes up to four steps. Loss is above the generator's own, and starts at 0.775. Figures are means over three worlds, and gaps under 0.005 are ties.
Each baseline has the best of 3 to 6 settings on a fourth.

| After 100 rounds | Loss | Worst maker | Uploaded GB |
|---|---|---|---|
| **Layerfold** | **0.265** | 0.411 | 4.2 |
| Every phone recomputing | 0.260 | 0.410 | 4.2 |
| Full model: our optimiser, FedAdam, FedAvg | 0.236, 0.265, 0.314 | 0.383, 0.412, 0.467 | 30.7 |
| Random layers | 0.375 | 0.493 | 4.8 |
| Top k, greedy by gradient, a consistency rule | 0.396, 0.399, 0.401 | 0.516, 0.518, 0.514 | 4.0 |

| Layerfold with | Loss |
|---|---|
| No limit by reach | 0.353 |
| Adam, or momentum, in place of Muon | 0.303, 0.378 |
| Even coverage | 0.272 |
| Weights by examples only | 0.269 |
| No steering, no gradient importance, or no clip | 0.266, 0.264, 0.265 |

Momentum's rate depends on the size of the phones' deltas, so it has far to climb.

### Drift

*Rise* is the most that any maker's loss, averaged over five scorings, ever stood above its best so far.

| 500 rounds | Loss | Rise, on the four worlds that the rule's last constant was chosen on | On three others |
|---|---|---|---|
| Maker labels intact | 0.227 | 0.005 | 0.006 |
| 60% of labels shuffled, so that the maker no longer explains the hardware | 0.228 | 0.008 | 0.011 |

# A thousand rounds at full size, and steps that did not help

Every long run had been of a model with under a million weights, and the 21M stand-in had never passed 300 rounds. We did not know whether it drifts or stalls.
The aim was 95% of full-model FedAdam's gain, or the same loss in two thirds of the rounds. **It neither drifts nor stalls. Both aims are missed, and the rule is unchanged.**

Figures are held-out nats a token, of the averaged weights, one run each. `benchmarks/results/full_size.jsonl` has the long curves, and [`learning_variants.py`](experiments/learning_variants.py) runs the rest.

## Text that is read once

1,000 rounds of 1,024 phones read 33M tokens, and the first text has 17M. Some makers' would have been read four times.
We thought that we would need manuals and source code. But joining NLTK's corpora by language and kind, with FrameNet's 6M tokens of sentences, gives 39M from one pinned package.
Windows are dealt without replacement, and no maker got through more than 95% of its text.

## The run

The rule is that of 0.4.0, with importance and both codes. The pre-trained model scored 5.144.

| Round | 50 | 100 | 150 | 200 | 300 | 400 | 600 | 800 | 1,000 |
|---|---|---|---|---|---|---|---|---|---|
| Layerfold | 4.470 | 4.299 | 4.209 | 4.151 | 4.061 | 4.001 | 3.917 | 3.855 | 3.808 |
| Its weights before averaging | 4.470 | 4.308 | 4.216 | 4.160 | 4.083 | 4.029 | 3.950 | 3.899 | 3.849 |
| FedAdam, fading from 0.002 over 1,000 | 4.682 | 4.332 | 4.176 | 4.050 | 3.882 | 3.766 | 3.623 | 3.532 | 3.482 |
| That from 0.004 | 4.677 | 4.274 | 4.116 | 3.988 | 3.830 | 3.721 | 3.584 | 3.494 | 3.436 |
| That on 164 phones, from 0.001 | 4.897 | 4.547 | 4.425 | 4.354 | 4.243 | 4.159 | 4.033 | 3.947 | 3.902 |

Every maker's loss fell at every scoring. After round 50 no layer had fewer than 29 phones.
Against the rate of 0.002, we lead until about round 125. By round 300 we have 86% of FedAdam's gain, before its fade has paid, and we need 710 rounds for its loss there. At round 1,000 we have 80%, and FedAdam passed our final loss before round 400. On equal uploads we end 0.09 ahead.
Each doubling of the rounds gives us 0.15, where FedAdam got 0.29 from round 150 to 300. So the 92% that 300 rounds had shown on the first text was no guide to a longer run.

That baseline was too slow, and flattered us. **Against 0.004 we have 78%**, lead only until about round 95, and FedAdam has our final loss at about round 320.
The better rate is the higher of the two, so the best may be higher yet. At a quarter of the width, 0.003, 0.006 and 0.012 ended at 3.892, 3.810 and 3.778. If gains shrink like that here, another doubling costs us one more point.
The run on 164 phones was never tuned, so we do not claim to beat FedAdam on equal uploads. On narrow models, where it was tuned, we have 98% of its gain.

From round 150 most rates sit on or near their floors. The bottom 15 blocks have 51 phones each, rates near 0.001, and move a tenth as far as the busiest. In effect we train the top third.

## Was it the rates, or where the phones go?

That looked like a floor too low, since the average is worth only 0.007 at round 150, against FedAdam's 0.048. **That guess was wrong.**
These branch off at round 253, with the same phones and text. They choose by price alone and have no codes, to save a third of the time. We ran no control for that, which was worth about 0.003 elsewhere.

| Each change alone | Round 300 | 350 | 400 |
|---|---|---|---|
| None | 4.061 | 4.031 | 4.001 |
| Half the floors | 4.066 | 4.037 | |
| Three times the floors | 4.075 | 4.065 | |
| A slope of 2 for the coverage, in place of 7 | 4.061 | 4.029 | 3.997 |
| Both of the last two | 4.091 | 4.087 | |
| The same 164 phones on every layer | 4.097 | 4.111 | |
| KL-Shampoo whitening | 4.074 | 4.046 | |

The floor is about right, over 100 rounds. A branch is short, which favours low rates and the top layers. The flatter slope gains slowly, and its prices took over 50 rounds to move the phones, so it deserves a whole run.
The same phones on every layer had been worth 0.034 [on a narrow model](wide-models.md). Here the loss rose, and the weights before averaging ended at 4.316. The change also moved the floors, and tripled the lower blocks' in the end, so it does not isolate the phones.

## Whitening

KL-Shampoo to the power 0.75, as long as today's step, had saved 9% to 26% of the rounds on narrow models. We expected more at full width, as Muon had given. It was to be kept only if it led by 0.02 there.

| Model | Its lead |
|---|---|
| Width 32, 1,280 phones, at rounds 100, 200, 300 and 400 | 0.021, 0.019, 0.009, 0.004 |
| The stand-in, 47 and 97 rounds after the branch | -0.013, -0.015 |

So it stays out, and we did not spend an hour on pythia-70m. The branch had to learn its covariances afresh, and kept Muon's anchors, so it is not the last word.
Our guess is that a layer with 800,000 weights and 1,600 tokens a round has little but noise in its flat directions, which are those that whitening lengthens.
[That was wrong](better-step.md): this prototype left the MLP's hidden side unwhitened.

## Using the gradients better

**A second, slow momentum**, as in AdEMAMix, uses old rounds again. At width 32, with a decay of 0.99 and twice the weight, it tied at round 100 and was 0.021 behind at 400.

**Balancing a block's matrices.** Muon gives all four the same step, though their gradients differ up to fifteen times. Feedback then suits the most sensitive.

| How far they had moved | Block 0: MLP in, out | Block 18: MLP in, out |
|---|---|---|
| Their norms at the start | 18.1, 1.0 | 18.2, 1.1 |
| Layerfold, about round 550 | 1.4, 1.3 | 16.9, 17.2 |
| FedAdam, about round 270 | 8.3, 1.9 | 8.6, 3.7 |

So we divided each matrix's step by its momentum's norm over the block's geometric mean, within a factor of 4. These start from round 0, by price alone and with no codes.

| | Round 50 | 100 | 150 | 200 |
|---|---|---|---|---|
| Today | 4.470 | 4.299 | 4.209 | 4.151 |
| Balanced | 4.461 | 4.289 | 4.198 | 4.143 |
| By the root of that ratio | 4.468 | 4.297 | | |
| Balanced, with a slope of 2 | 4.462 | 4.291 | 4.198 | 4.136 |

Alone it leads by 0.01, which is 5% of the rounds, and needs no state. That is under the bar, and may owe much to how the stand-in was grown from four blocks. With the flatter slope the lead is 0.015 and seemed to be growing, but it was 0.011 at round 350.

## Is it no worse than 0.4.0?

The private run gives the same losses from the same weights, and the narrow long run, pythia-70m and SmolLM2 [tie](../benchmarks/learning.md#through-a-cluster). GPT-2 ended 0.028 behind at version 30.
It was 0.037 behind by version 10, where an earlier run of this release was 0.007 behind. So the gap opened while the rates were being found, and did not grow afterwards.
The later run had six phones training at once and the earlier three, which changes who is counted. We suspect that, but have not shown it. We had thought that unpaired runs were good to 0.01, and should have used `--paired` for both releases.

## What to try next, in order

1. Fairer baselines: FedAdam at 0.008, and on 164 phones at 0.002 and 0.004.
2. Whole runs with a slope of 2 or 0, with and without balancing. The coverage is the one lever whose lead grew.
3. The norms' gains. In block 0 they moved under 0.05, against FedAdam's 0.8, since a vector's step is a quarter of a small rate.
4. Weight decay on the top blocks, whose small matrices grow fifteen times, and a longer average.
5. Whitening from round 0. [That has been done](better-step.md), and 2 to 4 tied on a smaller model.
6. A phone with the recipe's four steps. Ours has one window of text, so noise counts for more here than it will in use.

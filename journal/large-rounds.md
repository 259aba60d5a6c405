# Learning in large rounds: the evidence for the next rule

The aims are two: today's loss at round 600 in 40% of the rounds, and 95% of full-model FedAdam's gain on a sixth of its uploads.
**The best rule that we found needs 53% of the rounds and has 82% of the gain. Both aims are missed, and the default is unchanged.** It [changed later](whitening.md).

Everything here ran on CPUs. We asked for a GPU seven times and got none, so **the full stand-in with 5,000 phones has still not been run.** [A simulator](experiments/gpu/README.md) is ready for that.

## Method

The model is the [quarter model](better-step.md#a-model-to-search-on), with the large text and its nine makers. A round has 2,500 phones of 32 tokens, which is as many tokens for each weight as 5,000 phones of 250 tokens give the stand-in. Phones choose by price, all recompute, and there are no codes. No text was read more than 1.06 times.

Figures are held-out nats a token, of the averaged weights, from 4.616. Each is one run with seed 0 unless it says otherwise. Seeds differ by up to 0.009, so take smaller gaps as ties. [`large_rounds.jsonl`](experiments/results/large_rounds.jsonl) has the curves, the stopped runs too.

Pre-training does not repeat exactly. Rows marked * are from an earlier pre-training, which began at 4.599. On that one today's rule ended at 3.629 and 3.634, about 0.017 behind, so they flatter the unmarked rows by about that much.

## Six hundred rounds

| Rule | Round 100 | 200 | 400 | 600 | Rounds to 3.615 | Of FedAdam's gain |
|---|---|---|---|---|---|---|
| Today, seeds 0, 1 and 2 | 4.015, 4.017, 4.015 | 3.871, 3.876, 3.872 | 3.708, 3.713, 3.717 | 3.616, 3.618, 3.611 | 600 | 73% |
| Whitened, with even coverage, seeds 0 and 1 * | 3.859, 3.861 | 3.754, 3.761 | 3.594, 3.594 | 3.496, 3.498 | 350, to its own baseline | About 81% |
| Whitened, on every third block | About 3.85 | 3.715 | 3.564 | 3.486 | About 315 | 82% |
| FedAdam from 0.004, 0.008 and 0.012 * | 4.153, 4.088, 4.164 | 3.924, 3.827, 3.801 | 3.636, 3.515, 3.443 | 3.505, 3.380, 3.312 | | |
| FedAdam from 0.02 | 4.076 | 3.713 | 3.374 | 3.254 | About 240 | 100% |

The product's feedback sets every rate of our rules. FedAdam's rate warms up for 50 rounds and fades to 0, and its share goes by its last weights, at 3.246, which beat their average. It uploads 7,515 GB, and today's rule 1,230.

- **FedAdam's best rate is still not bracketed by a finished run.** 0.02 beats 0.012 by far more than the pre-trainings differ. We stopped 0.04 at round 50, where it stood at 5.18 against 4.54, to free its cores. So the shares above are upper bounds.
- **FedAdam's phones with our own server optimiser** stood at 3.800 in round 200 and 3.763 in round 240, where that run ended. That is behind both FedAdam and the whitened rules. So Muon at feedback's rates wastes six times the uploads, and partial training is not the only gap.
- **Under feedback, training every third block only ties with even coverage.** On this pre-training, even coverage stood at 3.897 and 3.815 in rounds 80 and 120, and was then stopped. Every third block stood at 3.893 and 3.815, and at 3.897 and 3.814 on another seed.
- Under today's rule the bottom third of the blocks moved 0.73 times as far as the top third. With 1,024 and 256 phones that share was 0.43 and 0.32, and the loss ended at 3.756 and 3.986.

```sh
S=phones=2500/rounds=600/score_every=50/threads=2
RUN="python -m journal.experiments.learning_variants out.jsonl"    # about 55 core-minutes a run
$RUN quarter/today/$S/seed=0
$RUN quarter/whitened_search/$S/learning.coverage_slope=0.01
$RUN quarter/whitened_search+blocks_0_of_3/$S
$RUN quarter_fedadam/today/$S/fixed_rate=0.02
$RUN quarter/today/$S/choice=all
```

## The step's shape is no longer the bottleneck

This search gave the same 400 phones every layer, which is as noisy as a real round for a quarter of the work. Rates are fixed: 0.02 for blocks and 0.006 for the head. The whitened step reaches 3.782 at round 160, and factors its covariances every fourth round.

| One change to that | Gain at round 160 |
|---|---|
| Four times the vectors' steps | 0.008 |
| Twice the step for matrices that read the stream, and half for those that write it | 0.008 |
| A whitened head, at 0.015 | 0.004 |
| One ridge on the product of both sides' eigenvalues, in their eigenbases | 0.003 |
| Muon between two halves of the whitening | -0.003 |
| Covariances that remember five times as long, with a fifth of the ridge | -0.008 |
| A momentum of 0.6, in place of 0.8 rising to 0.95 | -0.018 |
| Weight decay of 0.2 | -0.030 |
| Half the rate | -0.033 |
| SOAP, with the root of each value's own square. Its rate was not tuned. | -0.042 |
| With the whitened head and the vectors' steps: twice the rate | -0.002 |
| That, with a momentum of 0.97 | -0.077 |
| Those two changes and a rate of 0.05, with phones training from 70% of the way to the average | -0.143 |

We had expected a better preconditioner, or a longer memory against the noise, to be the next gain. Neither is. The rate's optimum is flat, between 0.02 and 0.04.
A longer average was the one free gain: averaging the last quarter of the steps, and not the last eighth, gained 0.011. That gain is gone once a layer has 1,100 phones.

## Which layers get the phones

A phone trains about four layers, so fewer open layers each get more phones. These have the same step and rates. The model was grown from four blocks, which are now 3, 9, 15 and 21.

| Blocks that are trained, beside the head | Phones on each | Round 80 | 160 |
|---|---|---|---|
| All 24, as above | 400 | 3.958 | 3.782 |
| **0, 3, 6 and so on** | 1,100 | **3.909** | **3.724** |
| 1, 4, 7 and so on | 1,100 | 3.947 | 3.779 |
| The bottom eight | 1,100 | 3.948 | 3.777 |
| The top eight | 1,100 | 4.007 | 3.870 |
| 3, 9, 15 and 21 | About 1,900 | 3.974 | 3.820 |
| 0, 3, 6 and so on, and the rest at a quarter of their odds | About 700 and 180 | 3.910 | 3.769 |
| Each third in turn, for 20 rounds | 1,100 | 4.132 | 3.898 |

Rows of 1,100 for a fixed third other than the top gave the same 1,100 phones all nine layers. The rest but the first had 2,500 phones that chose.

**Blocks differ in worth.** At fixed rates the best set leads all 24 by 0.058, though part of that may be the head's extra phones, and under feedback the lead was gone. We first took the second row to mean that fewer weights with more phones each learn faster. The third row says not: another third only ties. Our reading is that the best set has both the first block, which stands in for the frozen embedding, and the four blocks that pre-training developed. That may be peculiar to a grown model.

Three warnings follow for whoever builds on it:

- **The top blocks are the worst choice,** and today's slope sends phones there.
- **We know no measure that finds the good blocks.** Their whitened signal over noise is that of the others, and their usual norms are lower.
- **A few phones at the full rate cost most of the gain,** and so does taking turns. Blocks that rest altogether break the rule that no layer starves. We did not try a lower rate for the thin blocks.

## What decides whether whitening wins

Servers can measure a layer's signal over its noise from two halves of a round, such as two aggregators' totals. The halves share their signal and not their noise. [`signal_over_noise.py`](experiments/signal_over_noise.py) does so at the pre-trained weights.

| For a mean of 1,000 windows, by block | Plain | After whitening |
|---|---|---|
| The quarter model | 11 to 27 | 1.1 to 1.3 |
| pythia-70m, on the second text | 6 to 15 | 0.25 to 0.29 |

The plain ratio, which receipts already give, hardly tells the two apart. The whitened one is four times lower on pythia. It is nearly the same for all of a model's blocks, so **the choice is one for the model and its round size, and not for each layer.**

We then varied only the noise. Every phone trains every layer of the quarter model for 30 rounds, at the best of three fading rates.

| Phones | Whitened signal over noise, in rounds 2 to 5 | Muon, and its rate | Whitened, and its rate | Lead |
|---|---|---|---|---|
| 16 | 0.04 | 4.509, at 0.0015 or less | 4.508, at 0.005 or less | 0.001 |
| 128 | 0.16 | 4.365, at 0.005 | 4.328, at 0.015 | 0.037 |
| 512 | 0.3 to 0.7 | 4.285, at 0.005 | 4.168, at 0.05 or more | 0.116 |

So the lead grows with that ratio, and is nothing near 0.04. On pythia-70m, with 256 phones on every layer, the ratio is about 0.07, and by this table we expected a small lead. Under the product's feedback, from 5.045:

| pythia-70m | Round 3 | 8 | 16 | 24 |
|---|---|---|---|---|
| Muon | 4.724 | 4.444 | 4.283 | 4.226 |
| Whitened | 4.958 | 4.558 | 4.356 | 4.275 |

It still loses, by 0.049 at round 24, though the gap is closing. With 24 phones it [had lost by 0.119](better-step.md#it-loses-on-pythia-70m). So the ratio points the right way, and **it does not by itself give a threshold that holds for both models.**
Part of the loss is the start: a whitened step wants three to ten times Muon's rate, and its search begins at Muon's. We did not run pythia with thousands of phones, where its ratio would pass 0.3.

## Exact shares of makers

Giving each maker exactly its share of each layer in each round ended at 3.729, against 3.724 for its twin: no gain. A calculation on the pre-trained model's gradients says why. With one window a phone, the luck of which makers came is 7% of a mean's variance. With 4 independent windows it is 21%, and with 16 it is 51%. So it may still pay with real amounts of text, which we could not train on.

## Importance

The same calculation says that the best unbiased choice of phones by their norms saves 4% of the variance. We found no better use for it: the table of layers above is a place where a measure of importance might gain, but gradient norms rank those blocks wrongly. Training with the uncorrected choice is in the simulator, and was not run.

## A small maker

The maker with 2% of the phones has text that the model was pre-trained on, and ends worse than it began. We tried a bound: every 20 rounds, a maker whose held-out loss stands above its first gets more weight on every layer. This is the narrow model with 1,280 phones for 400 rounds (`calm/protecting_3`).

| Its weight, at most | Its gain | The others' gain |
|---|---|---|
| As today | -0.563 | 0.672 |
| 3 times | -0.426 | 0.655 |
| 10 times | -0.278 | 0.563 |

Ten times the weight halves its loss, and costs the others 16% of their gain. A small model has no room for both. It would also let any maker buy weight by reporting bad scores, so we left it out.

## What to build, and what to run first

1. **Whiten from the first step, with even coverage,** where the whitened ratio of the first rounds is well above 0.1. That is `shampoo.steps_from(0)` and `coverage_slope = 0.01`, and it is most of the gain. Factor the covariances every fourth round, which the whole search did. Start its rate three times higher than Muon's, which we have not tried under feedback.
2. Before that becomes a default, run pythia-70m with 2,500 phones for 100 rounds. It must not lose.
3. **Then look again at rates, and at which blocks are worth most.** Choosing blocks gained only at fixed rates, with a set that we picked for this model, so it is not ready to build. At round 160 those rates led feedback by 0.038 on the same blocks, so look at the floors first.
4. Do not expect 95%. With a sixth of the uploads, each layer sees a sixth of the text, and every better step that we tried only tied.

Not run: whitening under limited reach, masks, codes, a budget or a pushing maker, and any rate schedule but a constant and the product's floors.

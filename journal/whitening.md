# Whitening becomes the default

The aims were the loss of 0.6.0's round 600 in 40% of the rounds, and 95% of full-model FedAdam's gain on a sixth of its uploads.
**The new default needs 55 to 57% of the rounds and has 82% of the gain. Both aims are missed.** It beat 0.6.0 in every case that we ran. The best earlier rule had 53% and 82%, on blocks that we had picked for the model, and with all blocks it had 58% and 81%.

Everything ran on six shared cores. We asked for a GPU six times and got none, so **the full stand-in has not run under this rule.**
Figures are held-out nats a token, of the averaged weights. Each is one run unless it names seeds. [`whitening.jsonl`](experiments/results/whitening.jsonl) has the curves. [Large rounds](large-rounds.md) has the earlier search.

## The rule

[The formulas](../docs/reference/formulas.md#whitening) state it. It differs from [the earlier candidate](better-step.md) in five ways:

1. The covariances are of the mean **less the momentum**, so a lasting signal is not taken for noise and slowed.
2. The momentum is **longer**, and a quarter of the step is the round's own mean.
3. The step is **three times as long** at one rate, so Muon's first rates, anchors and bounds suit it. A trained cluster needs no new search.
4. Each block **chooses its share** of whitening from its examples, its width and how steady its means are. Thin rounds keep Muon.
5. Coverage is even as far as even coverage would let the blocks be whitened.

## Large rounds

The quarter model has 2,500 phones that choose by price, with no codes, from 4.611. No text was read over 1.06 times.

| Rule | Round 120 | 240 | 360 | 600 | Rounds to 3.613 | Of FedAdam's gain |
|---|---|---|---|---|---|---|
| 0.6.0, seed 0 | 3.977 | 3.829 | 3.730 | 3.613 | 600 | 73% |
| Now, seeds 0, 1 and 2 | 3.811, 3.814, 3.814 | 3.682, 3.682, 3.689 | 3.592, 3.596, 3.601 | 3.485, on seed 0 | 328, 330, 341 | 82% |

FedAdam's 3.246 is from [the earlier runs](large-rounds.md), at a rate of 0.02 and on a pre-training that began at 4.616. 0.6.0 ended at 3.615 there. **Its best rate is still not bracketed,** so our share is an upper bound.
From round 120 on, the bottom third of the blocks moved 0.81 to 0.89 times as far as the top third. No honest maker was named.

```sh
RUN="python -m journal.experiments.learning_variants out.jsonl"    # about 30 core-minutes a run, with AMX
$RUN quarter/today/phones=2500/rounds=600/score_every=40/seed=0
$RUN quarter/unwhitened/phones=2500/rounds=600/score_every=60
```

`unwhitened` keeps the new [floors of thin blocks](#the-lowest-blocks), which the runs of 0.6.0 here did not have.

## Other cases

| Case | Round | 0.6.0 | Now |
|---|---|---|---|
| Quarter model, 1,024 phones | 160 | 4.010 | 3.913 |
| That with both codes, and phones that rank by importance | 80 | 4.128 | 4.047 |
| Quarter model, 256 phones | 300 | 4.092 | 4.061 |
| Narrow model, 1,280 phones | 200 | 4.418 | 4.384 |
| That with 256 phones | 400 | 4.472 | 4.451 |
| With limited reach, and shuffled makers | 300 | 4.407 | 4.381 |
| One maker pushes against the trace by 3% of the clip | 200 | 4.444 | 4.416 |
| It pushes along the trace by the whole clip | 200 | 4.497 | 4.461 |
| Narrow model, 2,500 phones, under masks | 200 | 4.383 | 4.360 |

The pusher was named in 193 to 199 of the 200 rounds under both rules, and no other maker was.
We also switched a run with 1,024 phones from 0.6.0's rule at round 160. Its shipped loss went 4.020, 4.010, **3.997**, 3.980 and 3.967, ten rounds apart, and that of its weights fell at every scoring too.

**Not run:** the full stand-in, SmolLM2, and the uncut pythia-70m. Private rounds have their own step, which did not change. [Later checks](checking-the-whitened-default.md) cover all but the last.

## pythia-70m, and how a block chooses

This is [the simulator's](experiments/gpu/README.md) pythia, with a cut vocabulary and rounded weights, from 5.734. Every phone trains every layer, whose width is 512. `served.py` runs it under the product's policy and step.

| Phones | Step | Round 4 | 8 | 12 | 24 | 36 | 48 |
|---|---|---|---|---|---|---|---|
| 512 | Muon | 5.052 | 4.800 | 4.680 | 4.528 | 4.448 | 4.403 |
| 512 | Whitened | 5.255 | 4.879 | 4.770 | 4.599 | 4.497 | 4.436 |
| 1,536 | Muon | 5.022 | 4.736 | 4.592 | 4.418 | | |
| 1,536 | **The default** | 5.124 | 4.725 | 4.561 | **4.356** | | |

The 512 phones were fully whitened from the first step, which the default no longer does. With one example for each unit of width, whitening trails and then closes in. With three, it leads from round 8. No run here passed the search, so its floors are untried on this model.
The quarter model [ties at a quarter and leads at two](large-rounds.md#what-decides-whether-whitening-wins). So the share rises from 0 at one example a unit to 1 at three. **That is two models and two points on the harder one.**

Our first bounds were a quarter and 1. They gave the quarter model 4.027 with 256 phones, against 4.061 now, so the safer bounds give up half of that lead.
Examples stand in for tokens, which servers cannot see. The studies' have 32 tokens. An app whose examples are far shorter would be whitened too soon.

With 64 phones at fixed rates, at round 24:

| Step | Loss |
|---|---|
| Muon, at 0.003 | 4.835 |
| Whitened, at 0.008 | 4.972 |
| **With the momentum taken out of the covariances,** at 0.008 and at 0.016 | 4.896, 4.895 |
| That, with Muon between two halves of the whitening | 4.994 |
| Whitened, with 40% of its length Muon's, at 0.006 | 4.843 |

So half of the old loss on pythia was the signal in the covariances. A lasting blend looked like a cure for the rest, but on the quarter model it cost 0.082 of the lead, and it needs both steps' work.

A block also keeps Muon while its mean repeats or reverses the momentum. Such a mean is nearly all signal, and without noise a whitened step magnifies only rounding. We first measured that by the mean's length over its phones'. A maker that opposed the others then looked like noise.
Starting on Muon costs the quarter model 0.03 at round 40, and 0.003 at round 240.

## The search

400 phones train every layer of the quarter model, which is as noisy as a real round. Rates are fixed, and are in Muon's lengths.

| At round 400 | Loss |
|---|---|
| Whitened, at 0.015 and at 0.04 | 3.539, 3.550 |
| At 0.04 and at 0.1, fading to 0 | 3.511, 3.530 |
| At 0.04, with a momentum of 0.6 | 3.541 |
| With the momentum taken out of the covariances | 3.556 |
| With a weight decay of 0.05 | 3.596 |
| With a whitened head at 0.03, and eight times the vectors' steps | 3.585 |
| **With a momentum of 0.7, plus twice one of 0.99** | **3.496** |
| Adam, fading from 0.01 | 3.695 |

**The long memory was the one large gain.** [The earlier search](large-rounds.md#the-steps-shape-is-no-longer-the-bottleneck) had lost 0.077 with a momentum of 0.97. It gave the round's own mean too little weight to damp the steep directions. One momentum does as well as two:

| At round 240, with a rate of 0.025 | Loss |
|---|---|
| A momentum of 0.7 | 3.655 |
| A mean's share of the momentum is 2 over the steps, and the step adds 0.12 and 0.3 of the mean | 3.658, 3.625 |
| **5 over the steps, and 0.3** | **3.619** |
| That, with each block's own 380 of 1,000 phones | 3.622 |

| Each alone, on one of those | Gain |
|---|---|
| Three times the step of the attention's inputs | 0.007 |
| A whitened head; twice the head's rate; a third of it | 0.002; 0.002; -0.020 |
| A tenth of the ridge; twenty times the ridge | -0.003; -0.103 |
| Covariances that forget three times as fast | -0.007 |
| Twice the step of matrices that read the stream, and 0.3 of it for those that write it | -0.005 |
| The top block's rate 4.5 times the bottom's; the bottom's 7 times the top's | -0.004; -0.026 |
| Twice the rate; a rate that falls as a root, from 0.06 at round 20 | -0.024; -0.005 |

## Where the wall is

**FedAdam wins late because it has six times the text, and not by its step.** On our share of the text, Adam at the one rate that we tried ends 0.18 behind the whitened step. Our loss hardly depends on the rate, since the weights grow until the step suits them, and it falls by about 0.27 each time that a layer's text grows e-fold.
By that slope, 95% of FedAdam's gain needs at least 1.8 times the text that a block gets in 600 rounds. That is an extrapolation.

**40% is nearer.** The search's best reaches 3.62 at round 240, and the product stands at 3.68 there. We can account for about half of that gap:

- The weights that make a block's phones stand for all phones are uneven, since dear phones train more layers. They leave 0.87 of the phones' worth, or 0.91 with `weights = "maker"`. By the slope above, that is 0.035.
- We took the rest for rates, since feedback and floors give 0.010 to 0.017 where the search had 0.025. But every higher floor that we tried was behind when we stopped it:

| The blocks' floor, in anchors | Round 120 | 200 |
|---|---|---|
| **0.8, rising until round 150, as before** | 3.807 | 3.713 |
| 1, rising, with a lower floor for the head | 3.814 | 3.724 |
| 1 from round 51 | 3.820 | |
| 1.5, rising | 3.823 | |

Those runs were short, and a high rate pays late. Try next: the search's fixed rates under the product's policy, which would show whether rates are the cause.

## Exact shares of makers

We had expected half of a mean's variance to be the luck of which makers came. That holds only in the few strong directions that whitening shortens. [`makers.py`](experiments/gpu/makers.py) measures it:

| The makers' share of the variance, with so many windows a phone | 1 | 8 | 16 |
|---|---|---|---|
| Plain, at round 10 and round 100 | 5%, 4% | 30%, 26% | 46%, 41% |
| **As a whitened step sees it** | 0.4%, 0.2% | 3%, 2% | 6%, 4% |

Exact shares would need a total for each maker, or quotas at check-in, to save as much as 2 to 6% more phones would. **We did not build them.** The windows here are independent, and a real phone's are not, which makes the share smaller still.

We found no new use for importance, and tried no new bound for a small maker. On the narrow model that maker ended 0.01 to 0.05 worse than under 0.6.0 in four cases of five, as the others were learnt sooner. No part of the rule was shown to be idle, since thin rounds still use all of Muon's.

## The lowest blocks

A thinly served block's floor fell in proportion to its phones, so a wide model's [lowest blocks hardly moved](levelling.md#is-the-bottom-third-starved). It now falls as their root, as a mean's noise grows.
That is 2.6 times the floor in the run that showed the fault, where four times had moved the bottom third 0.26 as far as the top at no cost. We did not repeat that run.
On the quarter model with 256 phones the bottom third now moves 0.34 and 0.47 as far at rounds 200 and 300, against 0.20 and 0.26.

## What it costs

| A Tallow block, on one shared core | Muon | Whitened | Between the two |
|---|---|---|---|
| The step, core-seconds | 0.12 | 0.29 | 0.42 |
| Its state, bytes a weight | 6 | 16.4 | 16.4 |
| The step's largest memory, bytes a weight | 22 | 47 | 51 |

A covariance is stored as panels of its lower triangle, and factored in place by float32 products. That took the earlier prototype's step, which was three times Muon's, to 2.4 times. Steps matched a float64 checker to 3e-4 on spectra that fall as the square of the rank.
We did not store covariances in 16 bits. By our estimate a checker could then follow a step only to about 1%.

We timed whole rounds with every block's share forced to 0 and to 1, in turns, three times each, on a quiet 32-core AMD EPYC. The command was `layerfold bench --tls --lean --warm-up --phones 5000 --processes 8`, and all totals were verified.

| The second round | Muon | Whitened |
|---|---|---|
| Close, s | 2.0 (1.8–2.0) | 3.6 (3.5–3.8) |
| Server core-seconds | 67 (66–75) | 82 (81–86) |

One first round's close took 4.2 s. **The close is within its aim of 5 s, and the round misses its aim of 3% more.** The 15 core-seconds are 23% of this round, which has no downloads, and 4% of the 382 on record for a whole one.
By the first table only about 4 of them are arithmetic. We take the rest to be the 0.47 GB of state that goes to five nodes and comes back, but did not profile it.
The cure to try is a file of their own for the covariances, renewed in one round of four and carried over in the others. That changes a format.

The bench's own rounds are never whitened, since each is a first round or repeats its payloads.

## What broke on the way

- **A longer momentum hid pushes to and fro.** A push's lean against it fell from 0.023 to 0.010, under the bound of 0.02. A whitened block now also keeps Muon's momentum, in bfloat16, for that and for swings. On a model of one layer, a maker that has stopped stays named for up to 39 rounds, against 11.
- Two tests of that naming passed only by the luck of their seeds, under either rule. They now pin Muon, and a model of five layers tests the default.
- A floor from step 26 fed back into the anchor, which is measured until step 50, and the head's ran away.

## A faster instrument

`benchmarks/study/tiles.h` runs the study's phones on AMX. A window of the quarter model takes 0.6 ms where it took 3.1 to 3.6, on this Xeon. The tiles' own work would take about a tenth of that, and we did not find where the rest waits.

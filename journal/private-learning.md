# Learning through noise, with no tuned rate

## The problem

The first private design reached its loss with a hand-picked rate, units from public text for each model, and a warning that three times the rate diverged. The target was 85% of the gain without privacy at ε = 8, with nothing to tune.
The usual feedback rule cannot be reused. A round's noise is built to cancel the last one's, so the rule would see a swing in every round. Muon and Adam also undo the cancelling.

All runs here are the stand-in with 256 phones standing for 5,000, over 300 rounds at ε = 8, once each, and most with floating-point noise. The first two tables scored half as much text as the third.
[The results](../benchmarks/privacy.md) of the final rule say what that scaling flatters.

## What limits the rate

With 9 layers open, from 5.187. Without privacy 3.984. Rates are in the units of the first experiments, and 60 is 0.05 in today's.

| Fixed rate, fading linearly | Loss |
|---|---|
| Momentum at 3, 10, 30, and 50 after a warm-up | 4.600, 4.394, 4.206, 4.152 |
| 10, with no noise at all | 4.392 |
| 60, and three times that for the head | Diverged |
| 80 with momentum 0.97 | 4.167 |
| **60, with singular values cut to the noise's edge** | **4.126** |
| 150, the same | 4.98 after 200 rounds |
| 60, shrinking 16 tracked input directions instead | 4.121 |
| 100, the same, with no noise; with noise and λ = 0.98 | 3.998; 4.141 |

We expected noise to be the limit. At safe rates it costs nothing: a few steep directions are the limit, chiefly the mean input of each MLP. Cutting only the singular values that stand out of the noise tames them, and stays linear
in all the rest, so noise still cancels. It needs no state and has no constant, so it beat tracked directions at equal loss. Past that, noise is the limit.

## Finding the rate

The bias that cancelling puts in the feedback is known exactly, and is subtracted. What is left is honest and short-sighted: it settles four or more times below the best rate, because it cannot know that the period's end fades the noise away.

| Rule, same scoring | Loss |
|---|---|
| Plain feedback, with a trace of 0.95, 0.9, 0.8, 0.5 | 4.324, 4.356, 4.392, 4.422 |
| The rate scales the whole path so far, as in coin betting, with no cut | 4.415 |
| Each vote leans up by 0.3 of its spread | 4.177 |
| By 0.5 | 4.51 after 250 rounds |

A lean in units of the noise rises for ever when there is no signal. So we tried a lean in units of the signal, `experiments/private_cosine.py`. It was the best rule on a small model, and we had put it in the product. Then it took pythia-70m from 5.06 to 5.61 in 40 rounds.
Our reading is that noise hurts that model in so few directions that the cosine stays small while the loss climbs. A multiple of what plain feedback finds is in units of loss, and survived: search for 40 rounds or a tenth of the period, then boost, then fade.

| From 5.140 | Layers open | Loss |
|---|---|---|
| The cosine | 9 | 4.203 |
| Search, and boost by 4 | 9, 5, 4, 3 | 4.212, 4.125, 4.123, 4.099 |
| Boost by 2.5 | 4 | 4.168 |
| **Blocks by 5, the head by 2** | **4** | **4.109** |
| Blocks by 6 and pulled to one rate, the head by 2 | 4 | 4.096 |
| A fixed rate of 0.04, known from the runs above | 4 | 4.047 |

Opening fewer layers gained more than any rule. Each gets the same noise, and they share the phones. Four is about what one phone trains. Over 1,000 rounds, 7 layers were still behind 4 when we stopped them at round 300.
Pulling blocks to one rate gained no more than a seed does. pythia's three blocks settle 40 times apart, so we left it out.

## Misses

- The search costs 0.06 against a rate that is known in advance. The boosts were tuned on the stand-in, and checked on one other text and one other model.
- The 85% is met by the quick benchmark and by a 1,000-round period, both with scaled cohorts. It is missed on the second text, on pythia, and wherever every phone was simulated (72% and 56%). The stand-in with all 5,000 phones over 1,000 rounds would take 60 core-hours, and was not run.
- The first rate is far above where pythia's last block settles. In one run the loss rose by 0.04 in round 3, before it fell.

## Cost

We planned a C sampler, and noise drawn while the round is open. NumPy draws a default round's noise in 0.2 core-s, and four layers make a round a third cheaper than one without privacy. So neither was built.
With all 24 layers open, two runs cost 17% more and 4% less than without, and closes took 2.8 to 7.4 s on a busy machine, against a target of 3 s. Drawing ahead is the next step if anyone needs that.

## A faster step that we took back

With all 5,000 phones on the narrow model, ε = 8 and 300 rounds, the step above gains 0.486 on the first text, where the rule without privacy gains 0.708. We aimed at 80%. These are single runs.

| Four layers open, unless stated | Gain |
|---|---|
| A fixed rate of 0.07, fading | 0.484 |
| Columns divided by their running length over the noise's; by its square | 0.517; 0.528 |
| The first of those, with nine layers | 0.551 |
| The first, and Shampoo above the noise's floor | 0.537 to 0.541, and 0.450 at twice the blocks' rate |
| That at ε = 50 | 0.569 |
| With the rate's search and no new state: long columns cut before the singular values | 0.497 |
| Cut before and after (`experiments/long_run_variants.py`) | 0.523 |
| That with the head boosted by 5; with 13 layers | 0.523; 0.537 |

Even at ε = 50, four layers keep only 80%, so tighter accounting cannot meet the aim: it is worth 5% of the noise. More layers help a narrow model, and lost on the stand-in.

Cutting before and after also gained on the third text (0.546 against 0.50) and at width 64 (0.761 against 0.706), and we had put it in the product. Then it took pythia-70m from 5.0 to 6.9 in 10 rounds, and to 10.3 in 15.
Those rounds had 16 phones standing for 5,000, which is harsh: the old step rose by 0.24 in them too, but was back within 0.03 of its start by round 10. Our reading is that a column which is divided twice
moves less the harder it is pulled, so nothing brings it back. A budget cannot be spent again, so the old step stays.

We then bounded the second divisor, and also opened other layers than the top ones. These runs have the third text, where the rule without privacy gains 0.732.

| One run each | Gain | Share |
|---|---|---|
| The product | 0.503 | 69% |
| Seven layers | 0.514 | 70% |
| No second division; one bounded by 2 | 0.517; 0.535 | 71%; 73% |
| Bounded by 3, with seven layers | 0.553 | 76% |
| The product's step on blocks 0, 8 and 16 and the head; on 0, 1, 23 and the head | 0.531; 0.531 | 73% |
| Blocks 0, 8 and 16, and the bound of 2 | 0.560 | 77% |

The bound of 2 diverged on pythia-70m as well, from 5.02 to 7.27 in 10 rounds. The product's step stood 0.11 above its start in round 3 of the same trial, and below it in rounds 5 and 10.
So the steep columns need more than a bound, and nothing here reaches 80%. Opening the first block gains four points with the old step. It needs a period that lists its layers, and
an answer for phones that cannot reach them, and it has not been run on a pre-trained model. That is the next thing to try.

## A period of a year

Over a year of rounds every phone needs 132 turns, each with far less signal, and the rate stays low for the first tenth of the period.

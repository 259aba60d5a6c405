# A layer's state follows the measured length of the deltas

## The problem

Momentum, Adam's variance, the square of the agreement and, under `momentum`, the rate and its anchor are all in the units of the phones' deltas. Only the first two were converted, and only for `recipe.rate`.
So a higher rate [ruined a model](bugs/a-higher-recipe-rate-ruined-momentum.md), and fewer `recipe.steps` [stalled the head](bugs/fewer-steps-stalled-the-head.md) or [blinded the search](bugs/fewer-steps-blinded-the-search.md).

## What is measured

A layer's length is the weighted mean of its norms after the clip, which bounds the round's mean. We began with the makers' medians, which do not. The usual norm would not do: while it climbs after a rise, the clipped deltas are twice as long as it says.
A pace stores the length that its state suits. Manifests state a conversion in the fields that they had, so an auditor's arithmetic of the step is unchanged.

Under `momentum` the trace grows by at most 4 at once. With no bound, a random history with deltas of 1e-44 and then 1e10 overflowed it. With no growth, the 100 rounds after a 33-fold rise gained 0.031 in place of 0.053.

## When to convert

We first took it that any large change of the length should convert. But a model's own gradients doubled from round to round early in the search, and rose in an overshoot. Feedback was tuned on seeing that.

The loss of the shipped weights at round 200, on a residual network of width 32 with 18 phones and no change of settings. Each is the mean of the same seven seeds.

| Convert when the length changes | Muon | `momentum` |
|---|---|---|
| Never (0.5.0) | 2.210 | 2.280 |
| By 1.5 times since the last conversion | 2.218 | 2.297 |
| By 1.4 times, and in the search only within one step | 2.217 | 2.287 |
| **By 2.5 times within one step of the search, by 1.5 later, or at all while the recipe's rate or the clip is the cause** | **2.210** | **2.283** |

With the last, Muon's figures equal those of 0.5.0 to three places on every seed. `momentum` loses 0.003, probably because its floor now falls as the model's gradients grow.

## Still open

An optimiser that is first used on a trained model finds low anchors. After random changes the losses matched a twin's, but we also tried asking that steps, and then anchors, be within 5 times the twin's.
One seed of eight failed the first and three the second, with anchors up to 10 times lower. The test asks only for the losses.

## Cost

The narrow transformer on real text, for 600 rounds. Both sides of a pair have the same weights, phones, text and samples for the votes. One pair each, with the makers' medians as the length.

| Gain in nats | 0.5.0 | With this, and the changes to reach |
|---|---|---|
| 1,280 phones | 0.6885 | 0.6885 |
| The same, none recomputing | 0.6639 | 0.6649 |
| 256 phones | 0.5680 | 0.5672 |

With the mean as the length, and before [the floor fell](falling-floor.md), 2,000 rounds of 1,280 phones gained 0.7869 on both sides. Sixty rounds of 24 phones on distilgpt2 gained 1.130 under 0.5.0, and 1.133 now.

Setting the rates sorts the round's norms once more. Its time was not measured.

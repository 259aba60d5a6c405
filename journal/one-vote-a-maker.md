# One vote for each maker

## The problem

Clips, weights and rates came from medians and shares over phones. That resists scattered faults, but one app release reaches all of a
maker's phones at once, and on a thin layer 7% of the phones can be the majority. Three failures were reproduced:

- Values a million times too large, for two rounds, lifted the clip from 0.14 to 130,000. Momentum then ignored honest phones until round 80.
- A large maker that declared a short `reach` cut everyone's rate elevenfold.
- A small maker with inflated `examples` (4 times) in an unused device class (10 times) reversed a layer's step.

Feedback rates add a fourth: a maker that always pushes one way always agrees with the earlier steps, and so raises the rate.

## What we chose

The servers see one total for each layer, and never a maker's own. So only norms, counts and weights can be made robust, and not the
direction. `tests/learning/test_makers.py` plays each failure through the policy and the optimiser. The alternatives below were reasoned, not run.

| Choice | What lost, and why |
|---|---|
| The median of the makers' remembered medians | The median of this round's makers alone: on a thin layer the faulty maker may be the only one there. |
| No layer's usual norm above the makers' median of their largest | A limit on the rise alone: a lone maker would still climb by half every round. |
| The first clip is one step on a gradient of length 1, and the first weights are equal | A first clip of 1. A faulty app is faulty from round 1, and would get thousands of times the honest norm into the momentum. |
| Weight shrinks in proportion above 1,000 times the usual norm | No weight at all above 100 times. Apps with a rate of their own, such as 0.005 beside the recipe's 3e-5, would have been silenced. |
| One limit of four usual phones on examples × factor | Separate limits, which multiply to 40. |
| The step shrinks above the larger of the cap and the maker's share of the round | One over the number of live makers. Two makers at 99 to 1 would still halve the step. |
| The rate cannot rise while a maker has taken the layer over | Holding it whenever a maker is over the cap. With two makers that is every round. |
| Reach is a trimmed mean of the makers' shares | The share over phones, which the largest maker moves most. |

The limits cost nothing on honest text. With 256 phones for 100 rounds on the stand-in, loosening the limits on weights gave 4.196 against 4.197.
On generated text, letting the rate rise regardless gave 0.280 against 0.279.

## What it does not do

- Weights are fixed when an update arrives, from earlier rounds. So a maker's first round of faults goes in at up to four times the usual weight
  and three times the usual norm. On a thin layer that turns the mean for one round, with a shortened step.
- With one or two makers there is no majority. The lower of two is believed.
- A maker that stays within every limit and sends a consistent wrong direction biases the model. That has since been [measured and bounded](steering-by-one-maker.md).

## The usual norm, and habits, in full

The usual norm and examples are the median of the makers' medians, and rise by at most half in a round. Clips show the norm, so it is rounded to about 4%, and needs five phones on the layer, or Q if that is fewer. It falls below a third only if two rounds in a row say so. One that is 100 times below the usual maker's largest needs two makers. A maker's norm lapses some 50 rounds after its phones last trained the layer, or when `recipe.rate` changes over tenfold.

While the usual norm catches up with a higher `recipe.rate`, the makers' median stands in for it in the limit on large norms.

A maker's habit is kept as follows. `m` is the mean of its leans over the layers.
From round 51, or up to 500 rounds after a maker that came later began, `0.98 × old + 0.02 × m` of each round's own leans, within ±0.027, and the same with every other round's sign reversed, within ±0.009. `status` also names a maker if either is over a third of that, six times the median maker's, and six deviations of chance. A habit cuts no weight.

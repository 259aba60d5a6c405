# One maker could steer the rate

## The problem

[Feedback](feedback-rates.md) compares each round's mean with the trace of earlier steps, and published versions show that trace. A round's mean is about a
thirtieth as long as one phone's gradient. So a maker with a tenth of the phones that added 3% of the clip against the trace froze learning, and along it drove every rate to its bound.
At half the clip the model ended worse than it began. No norm or weight stood out, so [the limits on makers](one-vote-a-maker.md) saw nothing.

Bounding the rate is not enough: the push is in the direction too. The servers must know each maker's direction, and they keep one total for each layer.

## Measuring every update

| Way | Why it lost |
|---|---|
| A total for each maker | Nine times the sums, in memory and in every commit. |
| Every aggregator fetches the trace | 270 MB of state for each aggregator and round, before the round's first update. |
| A public sample, or any public sketch | A maker pushes on everything else. |
| **The signs of 16,384 secret values** | 2 kB a layer, in the learning state that aggregators fetch anyway. |

Those were reasoned, not run. The sample is seeded from the trace's last bits, so it needs no key. Signs keep 80% of the correlation. The first loop decoded each value
and took about 100 µs a layer, nearly as much as the norm. Adding a packed group's codes as integers takes about 25.

## What to do with it

All runs have 5,000 phones, the narrow model of width 16 and the first text, one run each. Gains are held-out nats a token. No maker pushes in this table.

| Rule | Round 50 | Round 200 | |
|---|---|---|---|
| The exact mean's agreement, and no cuts | 0.482 | 0.642 | The baseline. |
| The median of the makers | 0.464 | 0.637 | Rates of like blocks spread from 0.002 to 0.065. |
| A cut on each layer where a maker leans too far | 0.478 | **0.555** | It named an honest maker in 155 rounds. |
| **Extremes held to the next maker, and one cut for all layers** | 0.478 | 0.640 | It named nobody. |

**The median lost because makers really disagree.** At the mixture's optimum each maker's gradient is large and only the weighted sum is zero, so the median is biased for
hundreds of rounds, differently on each layer. Moving only the highest and the lowest maker to the next one keeps the weighted mean, and still bounds any one maker.

**The cut by layer was a trap.** One honest maker crossed the bound on one layer by chance. That layer then served the others, the remaining layers made up for it, and
the maker's lean there grew from 0.02 to 0.13 usual norms. Layers with different weights follow different losses, and the residual stream lets them pull against each other without end.
It is the same fault as [the drift from reach](drift.md). One factor for all layers is still the gradient of one loss.

Honest makers' leans had a root mean square of 0.002 to 0.013 usual norms on the narrow model, and up to 0.005 on the stand-in. The largest was five times the median
maker's in the first eight rounds, which is why 0.015 is always allowed. A push of 3% of the clip measures 0.07.

| Push, as a share of the clip | The other makers' gain at round 200 | Named |
|---|---|---|
| None | 0.656 | |
| 0.006 along | 0.641 | no |
| 0.006 against | 0.623 | no |
| 0.03 along | 0.679 | yes |
| The whole clip in every twentieth round | 0.680 | yes |

Large pushes cost the others nothing, because the model stops serving that maker. Its own loss rose by 0.3. When a push of the whole clip stopped at round 100, the model was within
0.013 of the honest run by round 200. The worst push is the largest that goes unnoticed. On the second text
0.007 against already cost 8%, so the bound went from four times the median maker's lean, as in these tables, to 2.5. `benchmarks/learning.md` has it on a text that nothing was tuned on.

Two details were reasoned and not ablated. A usual phone now weighs 256 and not 16, since no weight is below 1 and a sixteenth of a whole clip still outweighs the mean.
And weights are fixed when an update arrives, so the first round of a push would sit in the momentum for twenty more. That round's mean is damped.

The vote has since become [a bound on the mean's own agreement](swings.md), because its sample is too noisy on a wide layer. The cut does most of the work:
at 0.007 against, the others now keep 90.2% of their gain, and kept at least 91.0% with the vote.

## What it does not do

- It cannot tell a push from an honest maker whose text is far from everyone else's. Nine sources in up to six languages were never named. Nor was one Finnish maker among eight English ones cut, on the narrow model.
- Two makers that push together set each other's bound in the vote. They are still cut.
- With fewer than three makers of four phones on a layer, the rate follows the mean's agreement as before.
- Private rounds measure nothing, since a maker's lean would be a release that the account does not pay for.

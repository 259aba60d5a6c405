# Two kinds of drift

Losses are in nats a word above the floor, on the width-32 stand-in with 256 phones a round.

## Who can reach a layer

Cheap phones hold different text and reach only the upper blocks. Weights by maker correct for that only while the
maker explains the hardware. With 60% of maker labels shuffled, we tried three remedies for 100 rounds on three worlds.

| Remedy | Loss | Worst rise of a maker |
|---|---|---|
| None | 0.316 | 0.020 |
| Weights by maker and device class | 0.311 | 0.015 |
| Rate × (share of phones that reach the layer)⁴ | 0.266 | 0.004 |
| Every phone recomputes, and reaches every block | 0.262 | 0.004 |
| The second and third together | 0.263 | 0.006 |

Weights cannot work here: no weight helps a group that has no trainers on a layer. We kept device classes because they
cost nothing, but their gain is within the noise.

Recomputing is the real cure, but it costs the smallest phones 2.1 times the arithmetic (`probe-memory.md`), and a server
cannot make a phone do it. Shrinking needs nothing from phones and ties with it. It also switches itself off as phones
begin to recompute, so the product has both. We expected it to waste the deep blocks' capacity, but at width 16 even a power
of 16 cost only 0.01. Over 500 rounds there, powers 0, 2 and 4 ended at 0.358, 0.325 and 0.316.

## The late swing

An earlier prototype's loss turned upward after 200 rounds at a constant rate. Our first 500-round runs, with the rate
falling as one over the root of the round, looked fine in two worlds. In the third, world 101, the overall loss stalled and
single makers rose by 0.116: the model lurched between cheap and dear makers, sometimes within two rounds, and stayed
there for dozens. Width 16 had never shown it.

We guessed at growing weights, or at Muon overshooting along one sharp direction, and ran 400 rounds of each cure on that world.

| Change | Worst rise | Loss |
|---|---|---|
| None (320 rounds, smoothed over 10 rounds and not 50) | 0.055 | 0.218 |
| Weight decay 0.03, and 0.1 | 0.048, 0.023 | 0.224, 0.248 |
| Gains and biases frozen | 0.088 | 0.223 |
| The top singular direction damped once, and three times (`experiments/muon_variants.py`) | 0.040, 0.022 | 0.223, 0.215 |
| Whitening | 0.017 | 0.218 |
| Momentum 0.8 | 0.030 | 0.213 |
| Weights by examples only | 0.038 | 0.235 |
| Every block in reach | 0.016 | 0.207 |
| After round 100, the rate falls as 1/r, and as 1/r^1.5 | 0.021, 0.006 | 0.222, 0.220 |

Weight decay 0.1 held the weights at their first size and the swing stayed, so growth is not the cause. And a sharp direction
should snap back, where this one lingered. That pointed at the phones. Four local steps let a phone adapt to its own maker, so
the mean delta favours a model that is good *after* adapting, and cares little which maker it favours before.

| 500 rounds, world 101 | Phones' SGD rate 0.2 | 0.05 | 0.005 |
|---|---|---|---|
| Constant rate | | rise 0.070, loss 0.224 at round 400 and 0.235 at 500 | rise 0.029, loss 0.217 and then 0.212 |
| Root decay | 0.102 | 0.116 | 0.021 |
| Root decay, then 1/r^1.5 | | 0.018 | 0.004 |

A small phone rate removes the upturn and most of the swing, and costs nothing under Muon. That fits the explanation, though
we did not measure the adaptation itself. What remains follows the luck of the cohort: it is nearly the same curve with and
without shuffled labels, which draw the same phones. It was 0.012 to 0.021 in two worlds of four. The faster decay
after round 100 removes it, for about 0.01 of final loss. That schedule alone would stop a service from learning, so it has a floor,
which no run was long enough to reach.

World 101 was a reporting world, and we designed on it. World 104 was added for that reason. It failed without the faster
decay (0.020) and passes with it (0.004).

A round of 5,000 phones is far less noisy, and may not need the faster decay. We could not afford to check.

That schedule has since been replaced by [feedback](feedback-rates.md), and the recipe now sets the phones' rate.

## The floor brought the first drift back

The limit by reach is a share of the fastest block's rate. That rate used to sink fifty times in a long run, and so the unreached blocks came to rest. [The floor](long-runs.md) ended that, and nobody
had run it past round 600 without recomputing. With 5,000 phones the gain then peaked near round 1,000 and fell ever faster, and one maker's loss rose by 0.13.

A biased mean keeps its direction, and Muon steps as far on it as on any other. So any lasting rate takes a block arbitrarily far, while the others pull against it.
The limit now falls as `steps^(-2 (1 - f))` from step 150, so the whole way is bounded wherever `f` is under a half. These are single runs of the narrow model.

| Gain, with no phone recomputing | Round 500 | 1,000 | 1,500 | 2,000 |
|---|---|---|---|---|
| Release 0.2.0 | 0.626 | 0.639 | 0.644 | 0.648 |
| The floor, and a lasting limit | 0.701 | 0.719 | 0.713 | **0.661** |
| **The floor, and a limit that fades** | 0.693 | 0.732 | 0.748 | **0.759** |
| That, with 60% of labels shuffled | 0.687 | 0.720 | 0.736 | 0.748 |
| That, but 70% of phones recompute | 0.763 | 0.816 | 0.838 | 0.845 |

The last three rows also have [the limit on swings](swings.md). We tried no other power. A geometric fade would bound the way for any `f`, but would in time freeze the bottom blocks for the sake of one phone in 200.

## What is left

With no phone recomputing, the cheapest maker's loss still rose by 0.022 after round 600, against an aim of 0.02. We logged every round's credits, and it was never cut. By then the blocks that it cannot reach had under a fiftieth of the top ones' rate.
Its loss under the weights that phones train from wanders by about 0.03, and stayed high for five scorings in a row. The average followed, and then came partly back. We found no cause beyond that wander. A longer average or a lower floor might meet the aim, and neither was tried.

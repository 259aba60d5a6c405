# Learning from buckets, and steering phones into them

In a [masked round](masked-rounds.md) the policy sees no single phone's norm or direction, and a maker with under ten phones on a layer counts for nothing there.
The aim was to drop under 0.5% of phones' layers. With the usual prices, nine makers of 2% to 24% drop 0.3% at 5,000 phones, 13% at 1,000 and 30% at 500 (`experiments/masked_steering.py`).

All losses here are from `experiments/masked_policy.py`: the narrow model, 150 rounds from 5.0006, phones that choose by price, and an exact wire. Each is one run of one seed, and differences under about 0.003 mean nothing.

## The policy on buckets

Each phone stands in with its maker's geometric mean norm and its maker's agreement with the trace, so votes, credits and leans needed no second copy. Two things changed. A phone's luck is judged from how far the makers scatter, since it
can no longer be seen. And a layer's rule comes from that layer's buckets alone, since its reducer has no others.

| 5,000 phones | Without masks | From buckets |
|---|---|---|
| All honest | 4.3467, nobody named | 4.3464, nobody named |
| A maker of 10% pushes at the clip | 4.3912, named in 149 rounds | 4.3913, in 149 |
| It pushes back at 3% of the clip | 4.3847, in 143 | 4.3850, in 143 |

## Steering

| Steering | 1,000 phones: dropped | Loss at 50 | At 150 | 5,000: dropped | Loss at 150 |
|---|---|---|---|---|---|
| No masks | | 4.5504 | 4.4521 | | 4.3467 |
| The usual prices | 10.9% | 4.5998 | 4.4875 | 0.35% | 4.3464 |
| Each maker gathers its phones on layers of its own | 2.7% | **5.2862** | **4.7969** | | |
| Fewer layers, so that all makers can fill a bucket on each | 1.9% | 4.5740 | 4.4828 | 0.50% | **4.3745** |
| **The same, for all but makers with 3% of the phones together** | 3.9% | 4.5758 | 4.4867 | 0.34% | 4.3456 |
| That, and those small makers gather | 3.2% | 4.5752 | 4.4863 | 0.05% | 4.3487 |
| Fewer layers, for all but 10% | 3.8% | 4.5745 | 4.4948 | | |

**My wrong guess** was that the dropped share is what matters. I first had each maker fill a few of its thin layers, choosing those that other makers had left short. On counts alone it looked excellent: a fifth of the drops, more layers at Q,
and 0.04% at 5,000 phones. Trained, it took the loss above where it began. Layers that different makers train pull against each other, and this made that the rule.

So makers stay together, and a thin round trains fewer layers: about 9 of 24 at 1,000 phones, 18 at 2,000, and all from 3,000. That is one number given to the existing targets. It halves the early gap to a round without masks, and by round 150 it is level with doing nothing.
It helps the makers that were being dropped: the worst one's loss went from 5.18 to 5.02, against 4.94 without masks, while the largest one's rose from 4.26 to 4.31. Serving even the smallest maker flattens the targets of a full round, which cost 0.028.

Gathering only the smallest makers cut the drops of a full round to a seventh, and gained nothing, even for them. I left it out. So at 5,000 phones a maker of 2% still has about a fifth of its layers dropped. With phones that do not recompute, 0.6% of all are, which misses the aim.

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

## Closing layers to small makers

Those drops are acknowledged updates, so "it gained nothing" was the wrong test. Prices alone cannot end them: a phone with a budget of six trains six layers at any price, and a maker of twenty phones can fill two.
So a layer is now *closed* to a maker that cannot expect 19.5 phones on it, which is ten and three deviations. Its price is 10,000, and the invitation's `max_layers` is cut to what is open. Its targets are raised to a bucket's worth on each open layer. At first each maker kept the top layers.

| Dropped before any wait, with phones that recompute | 300 phones | 1,000 | 5,000 |
|---|---|---|---|
| The usual prices | 58% | 13% | 0.29% |
| Closed layers | 1.5% | 0.10% | under 0.005% |

With phones that do not recompute, 0.02% are left at 5,000. What is left at 300 is the maker of six phones, which [now sits out](bugs/a-small-makers-updates-were-never-applied.md).

`python -m benchmarks.study.masked --rounds 300 --set phones=1000` gave these losses, from 5.0063. Without masks the first seed ends at 4.3971.

| | First seed | Second | The sixth maker, first seed |
|---|---|---|---|
| Fewer layers, by prices alone | 4.4230 | 4.4302 | 4.99 |
| Closed layers, by the last round's counts | **4.4414** | | **5.15**, and 5.28 on the way |
| **Closed layers, by each maker's recent share** | 4.4141 | 4.4118 | 4.92 |
| That, and closed to all if closed to 3% of the phones | 4.4146 | 4.4131 | 4.93 |

**My wrong guess,** again, was that fewer drops mean better learning. The first version dropped almost nothing, and one maker's loss rose above where it began. The number of layers had always followed the second smallest maker's count in one round, and jumped between 8 and 12.
Prices had damped that. Closing did not, so every few rounds four layers were trained without that maker. Going by recent shares ended it. The last row gained nothing, and was left out.

## Taking the layers in turn

Three hundred rounds hid a slow harm. At 5,000 phones the smallest maker can fill 15 layers of 25, and never trained the other ten. These are 2,000 rounds at 12 bits, one run of one seed each, before phones were spread more evenly over the blocks.

| | Loss | Of the gain | The worst maker's rise after round 600 |
|---|---|---|---|
| No masks | 4.0841 | | 0.0076 |
| The prices of a round without masks | 4.1077 | 97.4% | 0.0091 |
| Those, with no importance | 4.1337 | 94.6% | 0.0104 |
| Fewer layers, by prices alone | 4.1146 | 96.7% | 0.0128 |
| The top layers only | 4.1183 | 96.3% | **0.0284** |
| That at 16 bits | 4.1116 | 97.0% | 0.0061 |
| **The layers in turn** | 4.1090 | 97.3% | 0.0103 |

So a maker that cannot fill all layers keeps the highest, and takes the others in an order that turns with each round. At 1,000 phones that ended at 4.4112 and 4.4088, the best of all rows above, and dropped 0.09%.
The number of layers at Q in a round is as it was: 8.8 of 24 with 1,000 phones, 17.4 with 2,000, and all with 3,000.
The run at 16 bits shows how much of one rise may be chance. The third row refutes an earlier guess, that uncorrected importance caused the drift under masks.

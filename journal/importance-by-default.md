# Gradient importance by default, which we took back

Phones are meant to rank layers by their own gradients, and the default recipe had that off because it had never helped. We turned it on for new clusters.
We expected the 1 to 2% of the gain that 200 rounds had shown. The long run shows more. Each row is one run of the narrow model with 5,000 phones, from one cache.

| Gain by round | 200 | 600 | 1,200 | 1,550 | 2,000 |
|---|---|---|---|---|---|
| Release 0.3.0, by prices alone | 0.684 | 0.804 | 0.871 | 0.893 | 0.910 |
| Today's rule, by prices alone | 0.683 | 0.808 | 0.872 | 0.891 | 0.910 |
| Today's rule, with importance | 0.677 | 0.791 | 0.837 | 0.837 | 0.834 |
| With the square root of the norm | 0.687 | stopped | | | |

So with importance this model stops gaining at about round 1,200, and one maker's loss rose by 0.137 after round 600, against 0.015 under 0.3.0. A model that drifts is the worse fault, so it is off again until that is mended.
Our reading, which was not tested, is that each layer is trained by the phones whose gradient is large there.
The layers then follow different losses, and pull against each other, as in [the drift from reach](drift.md).

The study is harsh: a phone chooses on the same 16 tokens that give its whole update. A real phone chooses on the first of four batches of 128.
The next things to try are the square root of the norm over the whole run, and a study whose phones take more than one batch.

# Gradient importance without drift

Phones are meant to rank layers by their own gradients. With bare norms as the odds, which is release 0.3.0's option, the long run stalled and one maker's loss rose by 0.137, so we first took the default back.
Each row is one run of the narrow model with 5,000 phones, from one cache. A phone chooses on the same 16 tokens that give its whole update, which is the worst case.

| Odds | Deltas scaled by inverse chance | Gain by round 600 | 1,000 | 1,200 | 2,000 | Most that a maker's loss rose after 600 |
|---|---|---|---|---|---|---|
| None: prices alone | | 0.808 | 0.858 | 0.872 | 0.910 | 0.013 |
| The norm | no | 0.791 | | 0.837 | 0.834 | 0.137 |
| The norm | yes | 0.791 | 0.837 | stopped | | |
| Its root | no | 0.810 | 0.854 | 0.868 | 0.908 | 0.029 |
| Its root | yes | 0.803 | 0.853 | stopped | | |
| **The root of the norm over the maker's usual one** | **yes** | **0.811** | **0.860** | **0.875** | **0.916** | **0.015** |

The last row is the rule, before its odds were bounded. [The studies](../benchmarks/learning.md) have the product's own run.

## Why inverse odds alone did not help

The log of a phone's norm, less its mean over the layers, varies by about 0.4 between layers, 0.19 between phones and only 0.04 between makers. We read the runs so:

- With no scaling, a layer hears more from the phones whose gradient is large there. Prices are by maker, so they cancel what a whole maker prefers. What is left is bias within a maker.
- Scaling removes that. But it also undoes the maker's preference, which prices had undone already, so the maker now counts for less exactly where its gradient is large. One bias takes the other's place.
- Over the maker's own usual norms, no maker prefers any layer. Prices then have nothing to cancel, and scaling removes the rest.

A few percent are enough, because layers that follow different losses pull against each other without end, as in [the drift from reach](drift.md). We did not measure the two biases apart.

## Details

- **The root.** The servers' usual norms are of scaled deltas. With the whole norm as the odds, every scaled delta would have the usual norm, which could then never move. With the root it closes half its gap in a round.
- **The chance.** A layer's chance of being among the best k has no short formula. Given the other layers' noise it has one, and the ratio of two such chances is exactly unbiased.
- **The bound is absolute**, and not about the phone's own mean. The probe drops gradients as they fall out of the lead, so a layer's odds cannot wait for the other layers' norms.
- **Choosing on other text than the step** was not run. It would pass this study, whose phones of one maker all draw from one text, and do nothing for real phones, whose texts differ for good.
- **A history on each phone** was not built. A phone has about one turn in 400 rounds.

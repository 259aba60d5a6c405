# One phone's false norm erased its maker from the next round

**Found by** a model testing masked rounds.

**How it showed.** One phone sent a sound update, with a false logarithm of its norm among its shares. Nothing was dropped. In the next round, which had only honest phones, its maker's 60 phones made up 0.0001 of the step, where a third was due, and `status` blamed the maker's app.
With one maker, a false norm drove the clip to 1e-12. With two it fell sixteenfold.

**Cause.** Plain rounds take a maker's median norm. Masked rounds took a mean over its buckets, and one phone can move its bucket's sum by 80 octaves. The rules that cut an outsized maker and set the clip then took that for all of its phones.

**Fix.** `aggregator/masking/norms.py`. A maker's norm is the median of its buckets', and the usual norm decides between two middle ones. One bucket cannot be told from a lie, so its norm is held near the usual one, unless figures that the same phone cannot have sent bear it out: all other makers', or those of more layers than a phone may send.
Of two makers the lower sets the clip, so there one bucket may not lower it at all. A maker whose norm would have mattered is split, and the next round's several buckets settle it.

| Option | What became of it |
|---|---|
| Go by the mean clipped norm | The phone states that too, and it cannot show an outsized maker. |
| Count a far bucket as spoiled | It would drop the acknowledged updates of an honest maker with another recipe. |
| Cut each bucket by its own norm, in the same round | It bounds the cut, but not the clip, and both checkers' arithmetic would change. Reasoned. |
| Always make three buckets | More sums and less secrecy for every maker, in every round. |

**Test.** `test_one_phones_false_norm_cuts_no_maker_and_moves_no_clip` in `tests/simulation/test_masked.py`, and the two after it.

**Cost.** An outsized maker with one bucket on each of a few layers is cut one round later, and not at all if it has too few phones for two buckets.

**What remains.** A lone maker's only bucket has no second opinion. Its phone can move that clip by a half in each round, or by 1,000 times in the layer's first round. The median of two buckets or two makers can be held anywhere between the honest one and the usual norm.

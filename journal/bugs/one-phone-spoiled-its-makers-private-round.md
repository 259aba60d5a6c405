# One hostile phone spoiled all of its maker's private round

**Found by** a model studying masked rounds at scale.

**How it showed.** Under a budget, one phone sent garbage for its codes, and all 150 updates of its maker were dropped as `too_long`. It could do so in every round.

**Cause.** A holder made one draw of noise, and a draw can be in only one bucket.

**Fix.** A maker whose bucket was spoiled is split: it gets [several draws](../several-draws.md), or without a budget smaller cells. A round that finds the maker whole still loses its bucket.

**Test.** `tests/simulation/test_hostile_phones.py`. `layerfold chaos --masked` has hostile phones in a third of its seeds.

**Cost.** While the largest of nine makers is split, the weights gather about twice the noise for their signal.

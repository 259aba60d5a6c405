# One masked phone got its whole maker cut

**Found by** a model that went through the figures that masked phones share, after [masked agreements were mended](masked-pushers-were-never-cut.md).

**How it showed.** One of a maker's twelve phones sent three times its codes, reversed. The maker kept 0.16 of its weight in the next round. A phone that did so in every round left its maker next to nothing, and `status` blamed the maker.

**Cause.** A phone can turn its bucket's sum any way, at up to the clip's length. A maker's lean was that of its total, so the push counted as all of its phones'.

## The first attempt

It was merged, and then undone. [The second](#the-fix) is in the product.

**The attempt** ([its patch](../experiments/stray_buckets_lose_weight.patch)) had two rules.

- A bucket that is over four deviations from its maker's middle bucket is a *stray*. It loses weight in the same round, by the square of how far it is. Agreements are those of what is applied, so whatever push remains still counts against the maker. No bucket's sum is kept, so a stray is opened a second time and partly taken out. This changes the mean, and therefore begins after `upgrade finish`.
- One bucket has no others to differ from. If such layers would cut a maker below 0.75, they are left out of its leans once, and it is split. A split maker's buckets are believed.

**Options.** [`experiments/turned_buckets.py`](../experiments/turned_buckets.py) trains four makers of 40 phones for 100 rounds, on the product's learning rule and buckets without rounding. From round 31 one bucket's mean has a push of a fixed direction, in usual norms. Each cell has the other makers' last loss, and the attacked maker's least credit, on seed 0.

| Push | Before | The median of its buckets' agreements | Strays lose weight |
|---|---|---|---|
| None | 2.322, 1 | 2.319, 1 | 2.322, 1 |
| 3, the clip | 2.358, 0.000 | **4.290**, 1 | 2.359, 1 |
| 0.3 | 2.338, 0.000 | **2.635**, 1 | 2.373, 0.84 |
| 0.15 | 2.342, 0.005 | Not run | 2.429, 0.93 |
| 0.08 | 2.373, 0.16 | Not run | 2.366, 0.89 |
| 0.04 | 2.435, 0.82 | Not run | 2.435, 0.82 |
| All of the maker's phones add 0.5 | 2.343, 0.000 | 2.341, 0.000 | 2.346, 0.000 |

The first guess was the median, as [for norms](one-phones-false-norm-erased-its-maker.md). It spares the maker and ruins the model: a false norm is only a statement, but a turned sum is really in the mean, and the cut was all that answered it.
With six deviations in place of four, a push of 0.3 left the maker 0.48. Splitting every maker whose only bucket was far from the others split two to four of four honest makers, so a split now waits for a cut.
On seed 1 the least credits at pushes of 3 and 0.3 were 0.79 and 0.77.

**Its tests** were `tests/simulation/test_turned_buckets.py`, and the last test of `tests/learning/test_masked_figures.py`, which checks the mean. The chaos checker takes the strays' shares from the aggregator, as it takes credits, and requires each maker to have a bucket at full weight.

**Its cost.**

- A maker that pushes with one bucket a layer is cut a round later. The loss then rose by 0.038 in place of 0.022. On real servers such a maker was still named in 47 of 50 rounds.
- A push of 0.15 to 0.3 costs the model more than when it got the maker cut, though no more than a fainter one always did.
- With four honest makers split, 2 to 6 buckets lost some weight in 100 rounds, on three seeds. On one of two seeds an honest maker was split.
- Each bucket takes two more products of the layer's size. We did not time them.

**What it left.** A maker with too few phones for two buckets is cut if its phone turns the sum a second time. That sum is exactly what the whole maker would send if it pushed, and such a maker must be cut. So is a larger maker if hostile phones are in most of its buckets. Until `upgrade finish`, only the second rule applies.

**Why it was undone.** A model trying to break it found that it cuts honest phones. Cells fill in the order of arrival, so a bucket is no random sample of its maker. When the last fifth of every maker's phones had deltas twice as long, as slow phones with more text would, those buckets passed for strays. With 960 phones and default buckets, 192 honest ones kept 0.02 of their weight in every round, and neither the manifest nor `status` said so. That takes no attacker, so it is worse than the bug. The chaos checker had also been made to accept any share that the aggregator stated, and so could not have seen it.

## The fix

The first attempt judged every bucket of every maker, so whatever was odd about honest phones cost them weight. The second judges buckets only where the other choice is to cut the whole maker. It is `aggregator/masking/turning.py`.

- A maker that would be cut below 0.75, or named for a push, is split and becomes a *suspect*. That round is left out of its leans.
- If a suspect leans on a layer, its bucket that goes furthest that way is looked at, by direction and not by length. Beyond four deviations it is dropped as `turned`. Otherwise the maker is judged as if that bucket went as far as the next one.
- A turned bucket is dropped whole, like one with garbage. So the manifest lists its cells and the reason, `total_hash` is of the rest, `status` and the maker's figures show it, and the split goes on. The phone gains nothing, since it could have spoiled that bucket anyway.
- The chaos checker is unchanged. It still fails any run that drops a bucket of honest phones.

[`experiments/turned_buckets_of_split_makers.py`](../experiments/turned_buckets_of_split_makers.py) trains four makers of 40 phones for 100 rounds, with buckets in the order of arrival. From round 31, one phone adds so many phones' lengths in a fixed direction. Each cell has the others' last loss, the maker's least credit, and the rounds in which it was named, on seed 0.

| Case | No masks | Before | After | Buckets dropped after |
|---|---|---|---|---|
| No push | 2.321, 1, 0 | 2.322, 1, 0 | 2.322, 1, 0 | None |
| 120, which fills the clip | 2.380, 0.26, 29 | 2.358, 0.00, 68 | 2.359, 1, 0 | 268 turned, no other |
| 10 | Not run | Not run | 2.337, 1, 0 | 250 turned, no other |
| 3 | 2.382, 0.29, 27 | 2.386, 0.22, 33 | 2.342, 0.88, 0 | 175 turned, no other |
| 1.5 | 2.393, 1, 0 | 2.422, 0.92, 0 | 2.422, 0.92, 0 | None |
| All of the maker's phones add 0.5 | 2.347, 0.00, 65 | 2.343, 0.00, 65 | 2.346, 0.00, 64 | None |
| All add 0.1 | 2.358, 0.05, 50 | 2.355, 0.05, 51 | 2.356, 0.05, 50 | None |
| Late phones: the last fifth have four times the text, and deltas twice as long | Not run | Not run | 2.296, 1, 0 | None |
| Late phones, and a push of 10 | Not run | Not run | 2.312, 0.99, 0 | 245 turned, no other |
| No push, and all four are made suspects | | | 2.320, 1, 0 | 4 of 6,400 |
| The same with late phones | | | 2.292, 1, 0 | 6 of 6,400 |

On seed 1 the least credits at pushes of 120 and 3 were 1 and 0.80, and no honest bucket was dropped. There an honest maker became a suspect too whenever another pushed, and with the whole maker pushing, 3 of 3,496 buckets were dropped.
With 160 phones a maker, late phones and a push of 160, the maker's least credit over 60 rounds rose from 0.00 to 1, and none of 4,112 honest buckets was dropped. There the script gives the rule each bucket of the other makers, where the product gives their totals. Its suspects also stay so to the end.

On real servers, with two aggregators of which one was killed, one of a maker's 48 phones sent eight times its codes, reversed, from round 3. Rounds 5 to 7 each dropped just its bucket, of 18 phones, and `status` said so. We did not keep the output for round 4. Two runs of `layerfold chaos --masked` passed, and its phones turn nothing.

**Tries.** With all four as suspects and late phones, comparing lengths dropped 105 buckets of 6,400. Comparing directions dropped 13 in the same draft. Dealing phones to cells at random, with lengths, dropped 5. That was not built: every update of such a maker would move a cell in and out of memory, and directions do nearly as well.

**Tests.** `tests/simulation/test_turned_buckets.py`, and the last two of `tests/learning/test_masked_figures.py`. The test of a maker that reverses its updates plays one more round.

**Cost.**

- A maker that really pushes is cut one round later. The loss then rose by 0.038 in place of 0.022, and by 0.027 in place of 0.023 for the faint push.
- A maker that is cut stays split, so the aggregators keep more sums for it. Each of its buckets takes two more products of the layer's size, and a turned one is opened twice. We did not time them.
- A suspect can push with one bucket a layer, up to four deviations, and not be cut.
- `Split.is_suspect` is a new field, so none of this acts before `upgrade finish`.

**What is left.** A maker with one bucket on a layer is cut in the second round. Its sum is exactly what the whole maker would send if it pushed, and such a maker must be cut. The test is in `tests/known_issues/test_masks.py`. Hostile phones in two buckets also get a maker cut.
The table shows that without masks, too, one phone at the clip gets a maker of 40 phones cut to half on average. Nothing was tried against that.

# A cut pusher came back while a third maker was away

**Found by.** A model running [the grid of unequal fleets](../unequal-makers.md).

**How it showed.** One of three makers pushed, and was cut. A second then missed 40 rounds. The shipped loss rose by 20 nats, even with the other cuts mended.

**Cause.** Leans need three makers on a layer, and are 0 otherwise. Those zeros were remembered as good conduct, so the pusher had its whole weight back within those rounds.

**Fix.** A round that has too few makers to judge keeps 0.99 of the remembered leans, and not 0.9. The rise is now 0.02, all from the push's first rounds.

**Test.** `test_a_cut_outlasts_rounds_that_cannot_judge_it_but_not_for_good` in `tests/learning/test_unequal_makers.py`.

**Cost.** A maker that mends its app while it cannot be judged may stay cut for 300 rounds. If the third stays away for about a hundred rounds it is forgotten, and then nobody is cut, as with any two makers.

**Tries.** We first kept the leans whole in any round that measured none. A model that tested that fix found a cut that never ended: under the optimiser `mean`, no round measures any. Such rounds now forget at the usual pace.

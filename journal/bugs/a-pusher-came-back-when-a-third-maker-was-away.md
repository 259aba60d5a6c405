# A cut pusher came back while a third maker was away

**Found by.** A model running [the grid of unequal fleets](../unequal-makers.md).

**How it showed.** One of three makers pushed, and was cut. A second then missed 40 rounds. The shipped loss rose by 20 nats, even with the other cuts mended.

**Cause.** Leans need three makers on a layer, and are 0 otherwise. Those zeros were remembered as good conduct, so the pusher had its whole weight back within those rounds.

**Fix.** A round that judges nobody leaves the remembered leans as they are. The rise is now 0.02, all from the push's first rounds.

**Test.** `test_a_cut_lasts_while_too_few_makers_come_to_judge_it` in `tests/learning/test_unequal_makers.py`.

**Cost.** A maker that mends its app stays cut until a third is back. If the third stays away for about a hundred rounds it is forgotten, and then nobody is cut, as with any two makers.

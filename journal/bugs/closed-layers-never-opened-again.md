# Masked rounds could shrink to one layer, and stay there

**Found by** a model testing [the fix for small makers](a-small-makers-updates-were-never-applied.md), before it was released.

**How it showed.** With one maker, a goal of 24 and Q at 20, full rounds applied 5, 4, 3, 2 and then always 1 of 24 layers. One round with `max_layers=1` did the same to three makers of 30.

**Cause.** How many layers a round can serve was worked out from the layers that phones had trained, which the closing itself had cut. Their budgets were put back only for the choice among those layers.

**Fix.** The budgets are put back once, before any target is worked out.

**Test.** `test_layers_that_were_closed_do_not_make_the_phones_seem_to_afford_fewer` in `tests/masks/test_learning.py`.

**Cost.** None.

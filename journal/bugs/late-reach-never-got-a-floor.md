# Blocks that phones reached late never got a floor

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** Two thirds of the phones reached only the top of nine blocks for 55 rounds. 145 rounds later the others moved 0.022 times as far.

**Cause.** A block borrows the mean anchor of the top third, and the limit by reach had held most of those down too.

**Fix.** That mean leaves out anchors under a quarter of the top block's, which reach never limits. This needs no new state, so it also mends stored anchors.

**Cost.** Not measured apart from [the paired runs](../measured-units.md#cost).

**Test.** `test_blocks_that_were_hard_to_reach_in_their_search_get_a_floor_later`, in `tests/learning/test_changes.py`.

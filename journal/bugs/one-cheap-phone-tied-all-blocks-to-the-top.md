# One cheap phone tied every block's rate to the top one's

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** After three cheap phones in round 2, the lower blocks' rates fell from 0.058 to 0.047, while a twin's rose to 0.2.

**Cause.** Any freedom under 1 limited a block to less than the fastest rate of the round before, which may be its own.

**Fix.** The limit `l` became `l / (1 - l^16)`. It passes 1 where 98% of phones reach the block, and changes by under 1% where fewer than 95% do.

**Other ways.** Limiting the step and not the rate was not run: feedback undoes any lasting factor.

**Cost.** Not measured apart from [the paired runs](../measured-units.md#cost).

**Test.** `test_a_block_that_nearly_all_phones_reach_can_become_faster_than_the_top_one`, in `tests/learning/test_changes.py`.

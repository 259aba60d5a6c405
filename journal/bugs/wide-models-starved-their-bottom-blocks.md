# Wide models starved their bottom blocks

**Found by.** A model running the stand-in for [1,000 rounds at full size](../full-size.md).

**How it showed.** The bottom 15 of 24 blocks had 51 of 1,024 phones each, and moved a tenth as far as the busiest.

**Cause.** Prices aim at odds that fall steeply with depth. That slope fell only with the text seen for each weight, so on a wide model it lasted for good.

**Fix.** From round 75 it [also falls with the rounds](../levelling.md), from 7 to 1. On a model a quarter as wide, the bottom third then moved half as far as the top third, where it had moved under a quarter as far.

**Cost.** That model gained 0.020 by it, and a narrow one lost 0.004 and 0.009. At full size, [200 rounds](../levelling.md#at-full-size-and-under-masks) lost 0.009, and the bottom third was still starved.

**Test.** `test_no_model_is_so_wide_that_its_bottom_blocks_stay_starved_if_phones_reach_them`, in `tests/learning/test_policy.py`. It replaces an assertion that they did stay so.

**Later.** A thin block's floor now falls as the root of its phones, which is 2.6 times the floor in that run. **The wide model was not run again.** On the quarter model with 256 phones, the bottom third [moved nearly twice as far](../whitening.md#the-lowest-blocks), and `tests/learning/test_policy.py` holds the floors.

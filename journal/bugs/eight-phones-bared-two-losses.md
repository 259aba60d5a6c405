# With eight phones of ten, an operator could work out the two other losses

**Found by** a model following up leads on masks.

**How it showed.** The mean and the margin in `scores --json` gave 2.925 and 5.261, which were the two honest phones' losses. The manual says that it takes nine phones.

**Cause.** A bucket of scores gave its exact sum and sum of squares, which are two equations.

**Fix.** Each holder zeroes its share of the squares unless the bucket has one phone more than `least_phones`. Reports are split so that this happens only with exactly ten or twenty. The margin of twenty then comes from how the two buckets differ, and that of ten is the whole range.

**Test.** `test_holders_give_a_sum_of_squares_only_if_it_takes_nine_phones_to_solve_it` in `tests/masks/test_learning.py`.

**Cost.** A maker with exactly ten reports of a kind gets a mean and no verdict, and one with twenty a much wider margin. Phones send what they did.

**Tries and wrong guesses.** Coarser or noisy squares were the first idea. A spread that is right to a tenth gives the two losses to a tenth of their distance, and a phone does not know the spread that it would have to hide in.

# With eight phones of ten, an operator could work out the two other losses

**Found by** a model following up leads on masks.

**How it showed.** The mean and the margin in `scores --json` gave 2.925 and 5.261, which were the two honest phones' losses. The manual says that it takes nine phones.

**Cause.** A bucket of scores gave its exact sum and sum of squares, which are two equations.

**Fix.** Each holder zeroes its share of the squares unless the bucket has one phone more than `least_phones`. Reports are split so that this happens only with 10, 20 or 21. The margin of twenty comes from how its two buckets differ. Ten have none, so they never vote better, and vote worse whenever their mean is.

**Test.** `test_holders_give_a_sum_of_squares_only_if_it_takes_nine_phones_to_solve_it` in `tests/masks/test_learning.py`.

**Cost.** Twenty reports have about six times the margin. Where Q is ten or less, ten can make `release` ask by chance. Phones send what they did.

**Tries and wrong guesses.** Coarser or noisy squares were the first idea. A spread that is right to a tenth gives the two losses to a tenth of their distance, and a phone does not know the spread that it would have to hide in.
The first fix gave every bucket of ten the whole range as its margin. A model testing it then released, unasked, a version that all ten of a maker's phones found two nats worse.
The second borrowed the spread of the round's widest bucket. Another model then showed that one phone could blur a rival's verdict, and that a borrowed margin could be fifty times too narrow.

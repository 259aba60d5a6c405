# A comparison in another precision cleared a verdict of worse

**Found by.** A model testing shipping.

**How it showed.** A version was worse in float32, and unclear in 8 bits. `release` then shipped it in float32 unasked.

**Cause.** A pair was known by its numbers alone, both when old results were dropped and when they were heeded.

**Fix.** Harm stands until the same maker scores the pair in the same precisions, or in those that are about to ship.

**Cost.** Results are kept for each precision of a pair.

**Test.** `test_harm_is_cleared_only_in_its_own_precision_or_in_the_one_that_ships`, in `tests/operator/test_verdicts.py`.

# Another pair's good result cleared a verdict of worse

**Found by** a model trying to break the fixes to shipping.

**How it showed.** A `revert` copied a comparison that was still waiting, and another `compare` took its round. The reverted weights, which phones had found worse, shipped on the other version's result.

**Cause.** A result was looked up by its round alone, and then given the asker's number. That came with the fix that lets a verdict follow its weights.

**Fix.** A result counts only for the comparison that it names. Any other is unreadable, so `release` asks.

**Test.** `test_a_comparison_that_another_replaced_does_not_take_its_result` in `tests/operator/test_scores.py`.

**Cost.** Such a version is always questioned.

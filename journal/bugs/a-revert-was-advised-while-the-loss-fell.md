# A revert was advised while the loss fell, and a slow rise was missed

**Found by.** A model using the operators' page, and one replaying other people's reports.

**How it showed.** After `revert 2`, rounds at 3.90, 3.85 and 3.80 brought "the model is getting worse". An evaluated loss that rose by 0.05 over 100 versions brought nothing.

**Cause.** One watch kept the best level of weights that were given up. The other saw only 20 versions.
Under privacy, the first scores after a revert were also cut to a range around the loss that was given up.

**Fix.** [One watch](../one-watch-on-the-loss.md), which starts afresh with the weights.

**Test.** `tests/learning/test_trends.py`, and from `test_no_loss_that_falls_after_a_revert_is_warned_of` on in `tests/simulation/test_status.py`.

**Cost.** It was not recorded.

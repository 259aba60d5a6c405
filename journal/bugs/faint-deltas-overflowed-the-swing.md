# Faint deltas overflowed the guard against swings

**Found by.** A model testing the aggregators' core.

**How it showed.** One maker's phones sent deltas of 1e-18 twice and then 2.4e-23, on a layer of 3 million values. Every aggregator exited with `OverflowError`, and again after each restart.

**Cause.** `optimiser.product` multiplied in float32. Nearly all squares of the mean vanished, while its products with the momentum did not. The cosine came out below -709, and `Rule.after` takes its exponential.

**Fix.** `product` works in float64, which holds any product of two float32 values. The agreement and the private step use it too.

**Test.** `tests/learning/test_rates.py`: `test_means_whose_squares_vanish_in_float32_are_not_taken_for_a_swing`.

**Cost.** Five products a layer in each close now convert their blocks to float64. The time was not measured. Rates differ from before in their last digits.

**Tries and wrong guesses.** Clamping the cosine to ±1 would have stopped the crash, and left it wrong for faint and for huge means.

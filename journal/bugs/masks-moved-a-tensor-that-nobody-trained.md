# Masks moved a tensor that nobody had trained

**Found by.** A model testing the sums of masked rounds.

**How it showed.** A matrix for which every phone sent zeros moved as far as the trained one, in each of five rounds.

**Cause.** The rotation spreads rounding over the layer, and Muon brings each matrix to full length.

**Fix.** `masks/rounding.py` zeroes the rows and columns that are no louder than the rounding, whose size is known.

**Test.** `tests/masks/test_honest_sums.py::test_tensors_rows_and_columns_that_nobody_trained_stay_zero`.

**Cost.** A line with a true mean far under its rounding does not move either, unless most faint lines of its tensor have one.

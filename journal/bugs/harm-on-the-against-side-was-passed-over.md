# Harm on the side to be beaten was passed over

**Found by.** A model testing leads on shipping.

**How it showed.** One of two makers found version 1 worse in `compare 2 --against 1`. `release 1` did not ask, though it did with the pair written the other way round.

**Cause.** That side's harm counted only if the challenger had won or had been shipped.

**Fix.** Harm counts on either side.

**Cost.** None.

**Test.** `test_harm_to_one_maker_counts_on_the_side_that_was_to_be_beaten`, in `tests/operator/test_verdicts.py`.

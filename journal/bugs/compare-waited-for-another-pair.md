# `compare --wait` gave another pair's verdict

**Found by.** A model testing shipping.

**How it showed.** A second operator's `compare` replaced one whose round had invited nobody. The first printed the second's "better", and `promote` shipped a worse trial.

**Cause.** The config holds one comparison. The route overwrote it, and the command waited for whichever was there.

**Fix.** Another pair is refused until that round ends. The command also checks that the result is of its own pair.

**Cost.** A mistyped comparison cannot be replaced, so the right one waits a round.

**Test.** `test_a_comparison_that_waits_is_not_replaced_by_another_pair`, in `tests/operator/test_verdicts.py`.

# One of two makers moved the median anywhere

**Found by.** A model testing keys and trust.

**How it showed.** One maker reported a loss of 3 and the other 30. The median was 16.5.

**Cause.** The median of two values is their mean.

**Fix.** Two makers have no median. Either's own value would be the liar's half of the time. This is applied as a record is read, so it covers stored rounds.

**Test.** `test_a_liar_moves_the_median_only_within_the_others_range`, in `tests/learning/test_scoring.py`.

**Cost.** `median` can now be null in `scores --json` and `status --json`, and its column is then empty.

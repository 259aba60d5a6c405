# Paired scores seemed 0.0012 too low

**Found by.** A model comparing the phones' paired scores with a central evaluation.

**How it showed.** Over 98 points with a median half-width of 0.007, the mean error was -0.0012 nats.

**Cause.** None was found in the product, and chance is enough. In a second run of 54 points the mean error was -0.0009, and the 95% margin of that mean was 0.0014. Both runs drew their phones and text from one seed, so the same sign says little.

**Fix.** `benchmarks/phone_scores.py` prints that margin beside the mean error.

**Test.** None, since there is no fault to show. A bias of under about 0.002 is not ruled out.

**Tries and wrong guesses.** We had suspected the phones' bfloat16, and the centre's own sample of text. Scoring centrally in bfloat16, and on a second sample, each moved no comparison by more than 0.0004.

**Cost.** It was not recorded.

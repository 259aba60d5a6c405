# A verdict stayed behind in the experiment

**Found by.** A model trying to break the fixes to verdicts.

**How it showed.** Phones of an experiment found its version worse than the weights that production shipped. It was adopted, and released with no question.

**Cause.** `release` read only its own model's comparisons.

**Fix.** It also reads those of the models that its model was copied from or has adopted from, by the identity of the weights. `adopt` stores what it finds, so that deleting the experiment loses nothing. Only harm counts: other phones cannot prove a trial, or clear a verdict. `protocol/foreign_verdicts.py` has the rules.

**Test.** `test_an_experiments_verdict_follows_its_weights` and the next in `tests/operator/test_verdicts.py`.

**Cost.** `release` reads the list of versions of each such model. It was not timed. A verdict is not heeded if it was reached in a model from which this one took nothing, or after the adoption in one that is deleted by now. [Verdicts by content](../verdicts-by-content.md) have since replaced this fix.

**Tries and wrong guesses.** Heeding every comparison of the same weights would have had a copy's version 0 questioned as soon as its parent improved on it. Searching all models would read 32 years of entries for a year of 32 languages.

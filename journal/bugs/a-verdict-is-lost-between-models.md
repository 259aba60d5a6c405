# Weights that another model found worse still ship unasked, in four ways

**Found by** a model testing the fixes to commands and reports.

**How it showed.** `release` asked nothing for a copy of a version that had been found worse, for an adopted checkpoint whose version 0 had been, for weights adopted through a second copy, and after the experiment's retention had dropped the verdict. In the second case the loss went from 4.0 to 7.0.

**Cause.** By reading: a verdict follows weights one step along `adopt`, and not by their content. Every version 0 is taken for a copy of the main model, and `init --from` brings no verdict along.

It was also lost if it came after the adoption, and the experiment was then deleted. And what `adopt` had brought was shown, with names and figures, to a token for only the adopting model.

**Fix.** The cluster keeps [verdicts by content](../verdicts-by-content.md), outside any model.

**Test.** The last six in `tests/operator/test_verdicts.py`.

**Cost.** As that entry says.

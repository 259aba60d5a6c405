# A model's older result hid harm that was found later

**Found by** a model trying to break the verdicts by content.

**How it showed.** One model's comparison was unclear. An experiment then found the same pair worse, and the first released those weights unasked. So did a model that was restored to between two comparisons of its own.

**Cause.** The cluster's verdicts were listed after the model's own results, and `release` took that list to be newest first.

**Fix.** They are marked, and harm in one counts whatever else is listed. Only the model that found it clears it, by judging the pair again.

**Test.** `test_no_other_models_result_hides_harm` in `tests/operator/test_verdicts.py`.

**Cost.** `release` still asks after this model's own phones have found the pair better.

**Weighed.** A date on each result would order them, but would let a wrong clock ship worse weights. And two models' phones may both be right.

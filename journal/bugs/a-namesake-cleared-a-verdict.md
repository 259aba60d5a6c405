# Beating a later model of the same name cleared a loss

**Found by.** A model testing comparisons and releases.

**How it showed.** A version lost to `exp:1`. `exp` was deleted and its name given to poorer weights. The version beat the new `exp:1`, and was released unasked.

**Cause.** `doubt` knew a rival by its label, which has the model's name and not its id.

**Fix.** It goes by the id.

**Test.** `test_beating_a_later_model_of_the_same_name_clears_no_loss` in `tests/operator/test_verdicts.py`.

**Cost.** `release` asks in that case.

# The phone library could not score 8-bit weights

**Found by.** A model testing [its own fix of 8-bit trials](an-8-bit-trial-was-scored-in-float32.md).

**How it showed.** A native phone that was asked for an 8-bit comparison sent its update with no score for either side. A fleet of such phones could never judge an 8-bit trial.

**Cause.** The library fetched 8-bit releases for the app, and had no reader for them itself. A comparison that fails is given up, so as not to cost the update.

**Fix.** It reads `I8` tensors.

**Cost.** None. The library of 0.5.0 still sends no such score.

**Test.** `test_it_scores_one_side_in_8_bits_and_the_other_as_released`, in `tests/phone/test_turns.py`.

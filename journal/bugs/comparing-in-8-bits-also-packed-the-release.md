# A comparison in 8 bits also packed the release

**Found by.** A model testing shipping.

**How it showed.** `compare trial --precision int8` called a trial better that took the phones' loss from 3.102 to 3.598.

**Cause.** The option applied to both sides, so the float32 release was rounded too.

**Fix.** A release that is to be beaten stays [as it is shipped](an-8-bit-trial-was-scored-in-float32.md).

**Cost.** None beyond that entry's.

**Test.** `test_phones_score_the_trial_and_the_release_as_each_is_shipped`, in `tests/operator/test_verdicts.py`.

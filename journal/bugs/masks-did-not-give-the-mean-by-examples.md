# Masks did not give the mean weighted by examples

**Found by.** A model testing the sums of masked rounds.

**How it showed.** With the manual's settings for a plain mean, versions were 50% from it. A maker's first round also gave all its deltas one length, and moved a seventh as far as it should.

**Cause.** Masks capped weights at four medians, and had no norm to size a first round by.

**Fix.** [The exact mean and secrecy cannot both hold](../masks-one-length.md#why-not-the-exact-weighted-mean). `init` and `settings` refuse `learning.weights=examples` under masks, and the manual states the sum that masks give.

**Test.** `tests/masks/test_binding.py::test_settings_that_masks_cannot_keep_are_refused`.

**Cost.** That combination is gone.

**What remains.** Lengths stop counting within a bucket, in every round. With half of the deltas a hundred times shorter, a model testing this fix measured 70% from the plain mean, against 2% without masks.
It suggested refusing `clip_factor=0` too, but the distance is the same under any clip. The manual states it.

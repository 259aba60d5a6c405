# Stored settings passed the refusal of weights by examples

**Found by.** A model testing [the new terms](../masks-one-length.md), which caused it.

**How it showed.** A masked cluster of 0.5.0 with `learning.weights=examples` published versions 64% from that mean after its upgrade, with no word.

**Cause.** Only `init` and `settings` refused the combination.

**Fix.** No terms are drawn up under it, and `status` says what to set. A round that 0.5.0 left open still closes.

**Test.** `tests/simulation/test_masked.py::test_stored_settings_that_masks_cannot_keep_invite_nobody_until_they_are_changed`.

**Cost.** Such a model waits for its operator.

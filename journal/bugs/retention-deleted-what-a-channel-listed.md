# Retention deleted a version that a channel listed

**Found by.** A model testing shipping.

**How it showed.** A maker approved version 2 and rolled back. Six seconds later its weights were gone, while `channel` still listed it.

**Cause.** Channels had their own copy of the rule for what is spared, without the history.

**Fix.** They use the operator's rule.

**Cost.** Up to five more versions are kept for each maker.

**Test.** `test_retention_spares_a_version_that_a_maker_rolled_back_from`, in `tests/operator/test_shipping_history.py`.

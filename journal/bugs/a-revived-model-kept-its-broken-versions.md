# A first model that got weights again kept its broken versions

**Found by** a model testing the operator's tools.

**How it showed.** `release` and `revert` took a version whose frozen file was on no node, and every backup failed.

**Cause.** Nothing corrected the entries of a model in which no version was whole.

**Fix.** `init --from` marks them as having no weights, and keeps the receipts and scores that can be read.

**Test.** `test_a_broken_first_model_waits_for_weights_and_then_keeps_no_broken_version` in `tests/operator/test_coming_back.py`.

**Cost.** That command reads the old receipts once.

**Weighed.** Doing it in the rescue would have had the nodes sweep the trained layers that are left, before the operator had looked at them.

# A rescue's new number lost the last verdict on its weights

**Found by** a model trying to break the fixes to shipping.

**How it showed.** A rescue went on from a version that the last comparison had found worse, and `release` of the new number asked nothing.

**Cause.** The last comparison is kept in the config, and only those in the version's entry were copied. A restore had the same gap.

**Fix.** Both file the config's comparison first.

**Test.** `test_the_last_comparison_follows_its_weights_to_their_new_number` in `tests/simulation/test_backups.py`.

**Cost.** None.

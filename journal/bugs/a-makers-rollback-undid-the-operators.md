# A maker's rollback undid the operator's

**Found by.** A model testing [the fix of a maker's rollback](a-makers-rollback-shipped-a-skipped-release.md).

**How it showed.** After releases 1 to 4, a hold, a follow and two rollbacks by the operator, `channel rollback` took phones from version 2 to the withdrawn 3. No release had this.

**Cause.** The channel kept a copy of the past, which the operator's rollbacks did not reach. The random test had shown such differences, and we wrongly changed its model to match the code.

**Fix.** A channel leaves out what the operator had or has released since, and no longer lists. The test's model withdraws those too.

**Cost.** None. A version of the maker's own choice that the operator later releases and withdraws is left out only for the operator's next 20 changes.

**Test.** `test_a_following_makers_rollback_passes_over_what_the_operator_has_rolled_back`, in `tests/operator/test_shipping_history.py`.

# After a rescue, `release` was accepted before makers could repeat a hold

**Found by** a model testing backup, restore and rescue.

**How it showed.** The maker's `channel hold` was turned away until `resume`, `release 2` was not, and its phones got version 2.

**Cause.** Only advice kept the order.

**Fix.** `release` is refused until `resume`.

**Test.** `test_a_rescue_takes_the_budget_and_the_quorum_from_before_an_adopt` in `tests/operator/test_coming_back.py`.

**Cost.** A hold that no disk knows must still be repeated before the operator's next release.

# A rescue switched a budget off if the last version was an `adopt`

**Found by** a model testing backup, restore and rescue.

**How it showed.** A model got its budget after the surviving ledger's time, and came back counting phones with none. A lost model of that kind counted as epsilon 4.08 in all and not 8.23, and its copy had no budget.

**Cause.** Three places each looked for the budget in one manifest, and an adopted version states none.

**Fix.** All three use [one set of rules](../what-comes-back.md), which go back to the newest manifest that can tell.

**Test.** `test_a_rescue_takes_the_budget_and_the_quorum_from_before_an_adopt` in `tests/operator/test_coming_back.py`. The next test has the lost model.

**Cost.** Not measured.

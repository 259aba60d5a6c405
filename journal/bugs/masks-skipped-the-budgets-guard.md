# Switching masks on skipped the budget's guard

**Found by.** A model testing masks with a budget.

**How it showed.** A public cluster whose fleet gave 600 phones a round took `masks.bits=8`, after which a round needed about 1,560.

**Cause.** A change was judged only if it touched a listed setting. The list lacked two that the guard reads: `masks` and `quorum`.

**Fix.** Switching masks on and raising the quorum are judged too. Their opposites are not, since they cannot make a budget worth less.

**Test.** `tests/operator/test_noised.py::test_no_setting_gets_a_useless_budget_past_the_guard`.

**Cost.** None.

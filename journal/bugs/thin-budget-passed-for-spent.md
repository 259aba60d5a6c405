# A budget that was spread too thin passed for a spent one

**Found by.** A model testing the operator's tools, as a lead.

**How it showed.** With a very small epsilon over very many rounds of a large model, no period could be planned. The budget was accepted off loopback, and `status` then called it spent.

**Cause.** `plan` gave None both when nothing was left and when a round's share rounded to nothing, and the check of a budget let None pass.

**Fix.** The check asks whether anything is left, and refuses such a budget with the settings to change.

**Test.** `test_a_budget_that_is_spread_too_thin_is_refused_and_not_taken_for_spent` in `tests/privacy/test_accounting.py`.

**Cost.** None.

# A declaration dropped the open round's receipts

**Found by.** A model that tried to break the fix for [declared spending](declared-spending-was-only-a-setting.md), which caused it. No release had it.

**How it showed.** One command raised ε from 8 to 20 and declared 8 spent. It asked nothing, and the open round's acknowledged updates were dropped, with 8.00 of 20 spent.

**Cause.** The declaration was held against the budget that the round opened with, and `settings` ended the round without looking for receipts.

**Fix.** It is held against the budget that is now set. If a round with commits does not fit that, `settings` changes nothing and names the ways on. That includes a sealed round, which used to pass the budget.
My first version looked for commits in the aggregator's view, but only a bookkeeper's has them all. They are read from the ledger.

**After a raise** the round went on inviting phones under the lower budget, though the declaration and the round together passed it. Its invitations now state the raised one, so an app whose `max_epsilon` does not afford that declines. A masked invitation must match the round's terms, and its phone counts the real cost of its own turns.

**What is left.** Phones that were invited before the declaration were promised the lower budget, in good faith. Their updates are acknowledged, and the declared rounds have already happened. So either the updates are given up or the lower figure is passed, and no design can keep both. The operator chooses: the declaration alone is refused, a raise keeps the updates, and `revert` gives them up.

**Test.** `tests/operator/test_one_account.py::test_a_declaration_is_refused_rather_than_drop_receipts_and_a_raised_budget_keeps_them`.

**Cost.** One more read of the ledger for a change that leaves the round no room. The time was not measured.

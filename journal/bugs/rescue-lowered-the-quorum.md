# A rescue took the budget from the manifests, but not Q

**Found by** a model testing backup, restore and rescue.

**How it showed.** Version 2 stated Q = 5. After a rescue from an older ledger, layers changed with 2 phones.

**Cause.** The code rebuilt only the fields that its author had in mind. Manifests did not state `goal` or `fleet` at all, though the manual said that a rescue read them there.

**Fix.** Q is the higher of the ledger's and the last applied round's, by [one set of rules](../what-comes-back.md). A private round's record has `goal` and `fleet`.

**Test.** `test_a_rescue_takes_the_budget_and_the_quorum_from_before_an_adopt` in `tests/operator/test_coming_back.py`.

**Cost.** Phones can read those two settings in a manifest. A Q that a budget had raised comes back as the setting.

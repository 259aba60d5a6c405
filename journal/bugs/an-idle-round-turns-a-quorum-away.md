# An idle private round turns a quorum away (open)

**Found by.** A model testing the fixes to phones and budgets.

**How it showed.** The last 60 phones with a turn each kept to one of two aggregators, and the round passed without them.

**Cause.** By reading, each aggregator counts the waiting phones by itself, and invites none until it has seen enough for some layer to reach Q.

**Fix.** One was tried and undone: [each aggregator needed only its share](../experiments/fix_checks/idle-round-by-shares.patch) of the waiting phones' layers. The script then counted 60 phones of 60. But a model testing that fix [showed](../experiments/fix_checks/few_phones_keep_an_idle_round_open.py) that 8 phones were invited under Q = 20, and their receipts kept the round open until an operator ended it. Turns come back only as rounds close, so that is worse than one round's wasted budget. An exact count needs each beat to list its waiting phones, which changes the ledger's format.

**Test.** `tests/known_issues/scripts/privacy/idle_round_turns_a_quorum_away.py`.

**Cost.** None.

# An idle private round turned a quorum away

**Found by.** A model testing the fixes to phones and budgets.

**How it showed.** The last 60 phones with a turn each kept to one of two aggregators, and the round passed without them. It spent its budget all the same.

**Cause.** Each aggregator counted the waiting phones by itself, and invited none until it had seen enough for some layer to reach Q.

**A try that was undone.** [Each aggregator needed only its share](../experiments/fix_checks/idle-round-by-shares.patch) of the waiting phones' layers. That counted 60 phones of 60. But a model testing it [showed](../experiments/fix_checks/few_phones_keep_an_idle_round_open.py) that 8 phones were invited under Q = 20, and their receipts kept the round open until an operator ended it. Adding up the servers' *counts* would fail in the same way, since one phone can ask every server.

**Fix.** Each aggregator lists a hash of each waiting phone in its `Traffic`, and all count the union (`admission/waiting.py`). A list that is late or lost only counts too few, which is the old behaviour.

**Test.** `test_the_phones_that_wait_at_several_aggregators_count_together_and_once_each` in `tests/simulation/test_thin_rounds.py`.

**Cost.** Only in a round that may pass idle: up to 11 bytes for each phone that the round needs, in the ledger's live keys. Other servers learn of a phone a few seconds late.

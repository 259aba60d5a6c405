# An idle private round turns a quorum away (open)

**Found by.** A model testing the fixes to phones and budgets.

**How it showed.** The last 60 phones with a turn each kept to one of two aggregators, and the round passed without them.

**Cause.** By reading, each aggregator counts the waiting phones by itself, and invites none until it has seen enough for some layer to reach Q.

**Fix.** None yet. It is in the README's known issues.

**Test.** `tests/known_issues/scripts/privacy/idle_round_turns_a_quorum_away.py`.

**Cost.** None.

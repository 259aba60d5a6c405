# An idle private round turns a quorum away

**Found by.** A model testing the fixes to phones and budgets.

**How it showed.** The last 60 phones with a turn each kept to one of two aggregators, and the round passed without them.

**Cause.** By reading, each aggregator counts the waiting phones by itself, and invites none until it has seen enough for some layer to reach Q.

**Fix.** An aggregator counts the layers that the waiting phones would train, and needs only its share of Q times the layers. That is its share of all check-ins, which beats already tell, and at least an even one. Once one has given a receipt, all invite.

| Also weighed | Why not |
|---|---|
| Always an even share | Where all phones try one address first, a few would open a round that they cannot fill. |
| Each beat lists its waiting phones | Exact, but it changes the ledger's format. |

**Test.** `tests/simulation/test_thin_rounds.py::test_a_round_that_may_pass_idle_invites_nobody_until_enough_come_for_q`.

**Cost.** With several aggregators it is an estimate. If the phones with a turn bunch at one, or ask at several, fewer than Q can be invited. The round then spends nothing, and stays open until more come or the operator ends it.

# An upgraded private round stays open (open)

**Found by.** A model testing the operator's tools.

**How it shows.** A cluster of 0.4.0 closed private rounds of 12 phones at the deadline. After the upgrade and `simulated_phones=true`, as the changelog says, the open round waited for 521 phones. `end-round` applied none of its 12 acknowledged updates.

**Cause.** `follow` in `aggregator/schemes/budgeted.py` applies the new guard against thin rounds to a round that the old release opened.

**How bad.** It strikes small test cohorts, and `status` says why.

**Fix.** None yet. Untried: spare a round that an earlier format opened.

**Test.** `tests/known_issues/scripts/upgrades/upgraded_private_round_stays_open.py`, an expected failure.

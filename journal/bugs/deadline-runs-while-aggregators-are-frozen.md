# The deadline runs while every aggregator is frozen (open)

**Found by.** A model testing the core under faults.

**How it shows.** Both aggregators were stopped for 50 s with 43 s of the round left. It then closed with 2 phones, and the 10 at work were told `stale`, in 2 runs of 2. After a kill of the same length all 10 count.

**Cause.** By reading: `RoundClock.follow` goes back to the ledger's reading only in a new incarnation, and nobody was left to fence anyone.

**How bad.** Phones' work is wasted. None had a receipt.

**Fix.** None yet. Untried: discount the gap, as `Silences` does.

**Test.** `tests/known_issues/scripts/aggregators/deadline_runs_while_aggregators_are_frozen.py`, an expected failure.

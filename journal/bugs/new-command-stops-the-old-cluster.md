# A new command stops the old cluster (open)

**Found by.** A model testing the operator's tools.

**How it shows.** `keys adopt` of 0.5.0 succeeded on a cluster of 0.4.0, whose aggregators then failed every request, in 2 runs of 2. `status`, `pause`, `resume` and `settings` fail there too.

**Cause.** `set_operators` writes today's settings into a ledger of an earlier format, whose readers forbid unknown fields.

**How bad.** An outage until the servers are upgraded. No receipt was lost.

**Fix.** None yet. Untried: commands that write the ledger should refuse a format below their own.

**Test.** `tests/known_issues/scripts/upgrades/new_command_stops_the_old_cluster.py`, an expected failure.

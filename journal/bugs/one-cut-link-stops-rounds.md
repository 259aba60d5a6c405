# One cut link stops rounds (open)

**Found by.** A model testing the core under faults.

**How it shows.** Of nodes A, B and C, B leads etcd, and both aggregators are at A's site. Only the link between A and B is cut. There was no receipt in 161 s, in 2 runs of 2. With C leading, a version took 8 s.

**Cause.** By reading: B keeps its lead through C, so A's member falls behind. `LedgerClient._confirmed_answer` needs a second member at C's revision, and A is behind while B is out of reach.

**How bad.** Rounds stop for as long as the cut lasts, though a majority and the aggregators reach each other. Nothing is lost.

**Fix.** None yet. Untried: hand the lead to a node that reaches more voters than the leader does.

**Test.** `tests/known_issues/scripts/ledger_stalls/one_cut_link_stops_rounds.py`, an expected failure.

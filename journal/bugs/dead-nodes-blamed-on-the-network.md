# `status` blamed an aggregator's network when most storage nodes had died

**Found by.** A model testing the fixes to `status`.

**How it showed.** With ledger nodes and two idle aggregators, two of three storage nodes were killed. For 3 to 13 s `status` said "cannot reach storage-0, storage-1, though others can", and `stalled` was false.

**Cause.** A beat with no trouble was taken as proof that its aggregator reaches the nodes. It only shows that the aggregator had not looked yet. This came with the fix that stopped one aggregator's view being given as the cluster's.

**Fix.** Only `layerfold status`, which holds a fresh look from each aggregator, says that others can. If every member has answered and the best view cannot store, rounds have stopped. One aggregator alone, as for the page, says what it knows: it cannot reach these nodes, and others have not reported that.

**What did not work.** On paper, a beat that says when its last good look was. The asking server would have had to wait some seconds for a later one, in every outage.

**Test.** `test_nodes_that_have_just_died_are_not_said_to_be_reached_by_others` in `tests/simulation/test_status.py`.

**Cost.** None.

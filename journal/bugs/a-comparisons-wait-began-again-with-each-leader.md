# A comparison's wait began again with each leader, and `status` did not know of it

**Found by** a model recording requests under faults. The last check of 0.6.0 had seen two rounds stay open for a minute, and had blamed slow storage.

**How it showed.** In three ways, and a test of the guessed fourth failed too:

1. With the leader frozen for 5 s in every 40, a round with a comparison was still open after 195 s. Without the comparison it closed after 15.
2. For the whole minute of the wait, `status` said "The round is about to close", or "Waiting up to 5 s for layers below quorum".
3. The round waited though nobody had been invited after its deadline. One phone that vanished early was enough.
4. If the aggregator that had invited the late phone was dead, the round did not wait, and the phone's update was refused as stale.

**Cause.** The wait was a stopwatch in one leader's memory, and `status` worked out a round's reason a second time, from the rules that it knew. Nothing recorded that a phone had been promised the wait, so the leader guessed it from the round's age and from the live aggregators' beats.

**Fix.** The promise is now a record in the ledger, `live/overdue`. An aggregator writes it before it gives a late phone a comparison, and gives none if that fails. The write and the close each compare the other's key, so one of them always sees the other.
The leader adds the round's age when nothing else holds the round, and every later leader counts from there. A round that is ready gives no more comparisons, so the wait cannot be prolonged.
`status` prints the reason that [`next_action`](../four-splits.md#3-the-close) returns.

**Options.**

| Where the start of the wait is kept | Verdict |
|---|---|
| In `Clock`, which rides on the leader's beats | No new write. But a leader that is frozen before its next beat loses it, and it does not mend 3 or 4. |
| 60 s from the last late invitation | Shorter. But a phone that compares for 60 s and then trains would miss a close that it would have made without comparing. |
| **Its own record, written by guarded transactions** | Chosen. |

**Test.** `tests/simulation/test_late_comparisons.py`. Its five new tests failed before the fix.

**Cost.** Two more writes, only in a round that invites past its deadline and has a comparison. The wait still ends early once as many phones are counted as are known to be invited, and an aggregator that dies within a second of an invitation may not have told of it.

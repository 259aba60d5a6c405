# Chaos timed rounds that had to wait for key holders

**Found by** seed 41003 in [the last check of 0.6.0](../final-check-of-0.6.0.md), and traced by a model that recorded requests under faults.

**How it showed.** With `--masked --private`, 12 rounds took over 45 s during `minority_keeps_pausing`, with cores to spare.

**Cause.** The check was wrong. It promises a pace while a minority of *storage nodes* fails, but the key holders' series of faults ran beside it, and that seed deals `pause_all_holders` and three more at about that time.
A masked round must wait for those: one took 10 s beside `kill_all_holders`. On four cores the fault alone took 42 and 43 s, and failed beside the holders' faults.

**Fix.** The limit is still 12 rounds in 45 s. The minority begins to fail at once, beside the holders' current fault, so the two kinds still overlap. The timing begins when the holders have recovered, and their next fault waits for its end.
A run without masks has no such series, and is unchanged.

The other choice was to leave out the time in which a holder fails. Their series runs almost without a gap, so little would have been left to time.

**Test.** `tests/chaos/test_pace.py`: rounds of 3.5 s pass, and rounds of 4.5 s fail, with and without the holders' faults. Before the fix, rounds of 3.5 s failed beside them.
One real run of seed 41003 with `--masked --private` then passed, on five cores. Its timed part ended after 44.7 s, with the last pause.

**Cost.** A masked run has fewer faults of holders, by the time that its rounds are timed. With masks and a budget the limit still has almost no margin on four or five cores, so such a run can still miss it. The remedy is quicker masked rounds beside a paused node.

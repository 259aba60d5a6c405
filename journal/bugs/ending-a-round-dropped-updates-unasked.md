# `keys replace-all` and `end-round` dropped acknowledged updates unasked

**Found by** a model testing the fixes to phones and budgets.

**How it showed.** `keys replace-all` asked nothing, since every layer with a phone had its quorum. A phone whose upload was in flight then got a receipt, and its layers were below Q. `end-round` did the same, and without a terminal it never asked at all.

**Cause.** The question was about the commits of one moment, and the close then takes in the uploads that have arrived. An ended round also gives up a lost sum or a failed step, which nobody knows of until the close tries them.

**Fix.** The question no longer depends on the counts, so no later state can outdate the answer. `end-round` always asks, and without a terminal it needs `--yes`. The answer holds only for the round that the question named. `keys replace-all` asks whenever it must end a round, which is when that has a receipt. It passes an empty round by a transaction that fails if any commit has landed since, and then asks.

| Weighed and not built | Why not |
|---|---|
| Ask only if some layer is below Q, even an empty one | With every layer at Q, a sum that proves lost or a step that fails is still given up unasked. With 24 layers it would also spare few questions. |
| Let the leader reopen the round if the seal would drop anything | An empty round would then need no `--yes`. But it takes a second kind of ending in the ledger, and each of the twenty places that give something up must tell the two apart. |

**A second step.** Always asking also broke scripts that end a round in which every layer has its quorum, and those gained nothing from the break. Such a round is now *hurried*: `Config.hurried_round` only makes it due, and only while every layer has Q and every bucket is full.
It is not ended, so none of the twenty places gives anything up. If a sum then proves lost or a step fails, the round waits, and a second `end-round` asks.
We first let a masked upload that was in flight begin a bucket and be dropped, as at any close. A model testing this step showed that to be the old bug again. Such a round now opens again, and the command fails with the round's reason.

**Test.** `tests/operator/test_ending_early.py`, `tests/simulation/test_hurrying.py`, and the refusal in `tests/trust/test_leak.py`.

**Cost.** A script that calls `end-round` must add `--yes`, unless its rounds have every layer at Q.

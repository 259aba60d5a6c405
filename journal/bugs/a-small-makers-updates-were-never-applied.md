# A small maker's phones got receipts in every round, and none was applied

**Found by** reading the manual, and shown by a model testing masked rounds.

**How it showed.** Three makers had 30, 30 and 9 phones. All 72 of the third's acknowledged layers were dropped in four rounds. In the simulated fleet, 4% of all layers were dropped at 1,000 phones a round.

**Cause.** A round waited and steered only for layers below Q, and knew nothing of buckets below ten. Phones that were sent to a starved layer even began new small buckets there.

**Fix.** The counts that aggregators share now list the unfilled buckets. A round that is due waits for them up to `quorum_wait_s`, invites only phones that can help, and prices those layers lowest. Before that, each maker is [kept to the layers that it can fill](../masked-steering.md#closing-layers-to-small-makers), and both clients obey a lower `max_layers`. A maker that had fewer than ten phones after the wait sits out until ten different ones ask in one round.

**Test.** `tests/simulation/test_small_buckets.py`, `test_hardly_any_bucket_is_left_for_the_wait_to_fill` and `test_it_trains_no_more_layers_than_its_invitation_asks_for`. On real servers the nine phones lost their first round, and were not invited to the next three.

**Cost.** A round with an unfilled bucket takes up to `quorum_wait_s` longer. Learning at 1,000 phones was better on both seeds. The round that shows a maker to be too small still drops its phones, and so does the first after an aggregator restarts, since that is kept in memory.

**Tries and wrong guesses.** Asking every new maker for ten phones first would save that round too. But the nine that are turned away may not come back within it, and every small trial would begin with refusals.

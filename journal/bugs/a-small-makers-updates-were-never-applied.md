# A small maker's phones got receipts in every round, and none was applied

**Found by** reading the manual, and shown by a model testing masked rounds.

**How it showed.** Three makers had 30, 30 and 9 phones. All 72 of the third's acknowledged layers were dropped in four rounds. In the simulated fleet, 4% of all layers were dropped at 1,000 phones a round.

**Cause.** A round waited and steered only for layers below Q, and knew nothing of buckets below ten. Phones that were sent to a starved layer even began new small buckets there.

**Fix.** The counts that aggregators share now list the unfilled buckets. A round that is due waits for them up to `quorum_wait_s`, invites only phones that can help, and prices those layers lowest. Before that, each maker is [kept to the layers that it can fill](../masked-steering.md#closing-layers-to-small-makers), and both clients obey a lower `max_layers`. A maker with fewer than ten phones in two rounds running sits out 4 rounds, and after each further try 16, 64 and 144. The learning state holds that.

**Test.** `tests/simulation/test_small_buckets.py`, `test_hardly_any_bucket_is_left_for_the_wait_to_fill` and `test_it_trains_no_more_layers_than_its_invitation_asks_for`.

**Cost.** A round with an unfilled bucket takes up to `quorum_wait_s` longer. Learning at 1,000 phones was better on both seeds. Each try of a maker that is still too small drops its phones, which in the end is once a day.

**Tries and wrong guesses.** The first fix let a maker back once ten different phones had asked, as each aggregator counted them. A model testing it broke that three ways within twenty minutes. The nine that were turned away to prove the tenth were missing from the bucket, so a maker of fifteen lost every update after one thin round. With three aggregators, nine phones passed for twelve, and 24 never made ten at one server.
Only a whole round shows how many phones come, so the counting went.

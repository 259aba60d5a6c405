# A lone maker lost a masked private round

**Found by.** A model following up other testers' leads.

**How it showed.** One of five makers filled a round, and all 400 honest updates were dropped as too long.

**Cause.** The grain suited `max_maker_share` of the goal, and that limit is lifted when the others are silent.

**Fix.** The grain suits a quarter more than the goal, and each maker is held to that many phones.

**Test.** `tests/simulation/test_noised.py::test_one_maker_may_fill_a_round_that_several_were_expected_in_and_its_sum_has_room`.

**Cost.** Where the phones' sum is louder than the noise, as on small layers, codes take one to three more bits.

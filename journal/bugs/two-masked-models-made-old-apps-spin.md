# An app without masks that offered two masked models was told to come back in 0 s

**Found by.** A model reviewing the aggregator, which then showed it on real servers.

**How it showed.** Five phones checked in 235 times in 10 s, and 3,224 times in another run.

**Cause.** A model gave no rest to a phone that offered others, whether or not they could take it. For this answer the rest was the whole wait.

**Fix.** `offers.py` leaves such models out if any other is allowed. One that does answer gives the full rest. The five phones then checked in once each.

**Test.** `test_an_app_without_masks_rests_for_long_only_if_every_model_that_it_offers_has_them` in `tests/aggregator/test_several_models.py`.

**Cost.** Not measured.

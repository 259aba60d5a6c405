# A higher `recipe.rate` made every maker outsized

**Found by.** A model testing the bounds of the settings.

**How it showed.** After `recipe.rate` went from 1e-20 back to its default, `status` said of every maker that it sent over 1,000 times the others' values. Their weights were cut, and no rate could rise. From 1e-8 it was the same for a few rounds.

**Cause.** Makers were judged by the usual norm, which rises by only half in a round.

**Fix.** The learning state has the `recipe.rate` that its norms stand for, which rises as slowly as they do. While it lags, makers are judged by their median, up to the usual norm times that lag. A steep fall had the same fault for a maker that had not trained a layer since, so it makes the remembered norms lapse.

**Test.** `test_no_maker_is_blamed_or_slowed_for_following_a_new_recipe_rate` and `test_a_faulty_maker_is_still_named_while_the_clip_catches_up_with_the_recipe`, in `tests/learning/test_makers.py`.

**Cost.** One number in the state, which is 0 in an earlier release's and then means no lag. The clip still rises by half a round, as promised, so updates are clipped until it has caught up.

**Tries and wrong guesses.** Two simpler rules were reasoned and not built. Always judging by the makers' median would stop naming two faulty makers of three, or a lone one. Scaling the usual norms with the rate would break the promise of a slow rise, and hurt apps with a rate of their own.

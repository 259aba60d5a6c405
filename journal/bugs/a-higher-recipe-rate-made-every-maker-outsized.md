# A higher `recipe.rate` made every maker outsized

**Found by.** A model testing the bounds of the settings.

**How it showed.** After `recipe.rate` went from 1e-20 back to its default, `status` said of every maker that it sent over 1,000 times the others' values. Their weights were cut, and no rate could rise. From 1e-8 it was the same for a few rounds.

**Cause.** Makers were judged by the usual norm, which rises by only half in a round.

**Fix.** The learning state has the `recipe.rate` that its norms stand for, which rises as slowly as they do. While it lags, makers are judged by their median, up to the usual norm times that lag. And a steep change either way makes the makers' remembered norms lapse.

**Test.** `test_no_maker_is_blamed_or_slowed_for_following_a_new_recipe_rate` and `test_a_faulty_maker_is_still_named_while_the_clip_catches_up_with_the_recipe`, in `tests/learning/test_makers.py`.

**Cost.** Two numbers in the state, which are 0 in an earlier release's and then do nothing. A faulty maker is uncut for the round after a steep change. The clip still rises by half a round, as promised, so updates are clipped until it has caught up.

**Tries and wrong guesses.** The first fix kept only the lagging rate, and let norms lapse only on a fall. A model testing it put a mistyped rate back after one round, and every maker was named. So were the few that came first after a rise. `test_norms_sent_at_another_recipe_rate_count_against_nobody` shows both.
Two simpler rules were reasoned and not built. Always judging by the makers' median would stop naming two faulty makers of three, or a lone one. Scaling the usual norms with the rate would break the promise of a slow rise, and hurt apps with a rate of their own.

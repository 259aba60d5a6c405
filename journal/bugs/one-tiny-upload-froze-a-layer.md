# One tiny upload froze a layer

**Found by.** A model testing the aggregators' core.

**How it showed.** One phone, alone on a layer and below Q, sent deltas of 1e-30. Nine rounds later the layer's clip was still 1e-12, sound updates did not move it, and `status` blamed all three makers.

**Cause.** The first vote set the usual norm, which may rise by only half in a round. Votes were bounded from above and not from below, and of two the lower was believed.

**Fix.** A vote that is 100 times below the usual maker's largest norm needs a second maker. Until then the layer has the clip of an unmeasured one. If only two makers are known and they are 100 times apart, the one nearer to the last usual norm, or to the recipe's rate, sets that scale.
Two neighbours were mended with it. The usual norm falls below a third only when two rounds in a row say so. And a maker's vote lapses once its phones have stopped training the layer, where it used to stand for ever.

**Test.** `test_one_makers_absurd_norm_does_not_set_a_layers_first_clip`, `test_the_clip_falls_steeply_only_in_two_rounds_rises_slowly_and_ignores_zeros` and `test_makers_that_stopped_training_a_layer_lose_their_say_on_its_clip`, in `tests/learning/test_policy.py`.

**Cost.** A true steep fall takes one round more. A clip that is already stored too low still returns by half a round.

**Tries and wrong guesses.** Letting the norm jump up when all makers agree would have been simpler, and breaks the promise that it rises slowly. Ignoring layers below Q misses a tiny phone beside one other maker's sound ones.

# An honest maker with cheap phones was cut as if it pushed

**Found by.** A model running the long study saw the loss rise. A model looking for the cause found the cut.

**How it showed.** With no phone recomputing, the loss of the maker with the cheapest phones wandered by 0.056 after round 600, and by 0.073 in a second run. It had been put down to drift.

**Cause.** That maker's weights were cut to between 0.6 and 0.9 for most of the run, which is too little for `status` to name. Few of its phones reach the lower blocks, and those are not like the rest, so it leans there honestly. Those blocks hardly move, but counted fully in its trust. Its loss followed the cut up and down, and stood about 0.15 higher than with no cut.

**Fix.** A lean is multiplied by its block's limit by reach. Where every phone reaches every block, nothing changes. That maker then ends at 4.79 and not 5.06. Its loss still rose once by 0.046, which took [a second fix](leans-that-cancel-had-an-honest-maker-cut.md).

**Test.** `test_a_maker_is_not_cut_for_leaning_on_a_block_that_reach_holds_back`, in `tests/learning/test_makers.py`.

**Cost.** Where reach is uneven, a push must be larger before it is cut. With no phone recomputing, a push of 0.03 of the clip against the trace was named in 180 of 200 rounds as before, and the others gained 0.593 against 0.608. At 0.007 they gained 0.562 both times.

**Tries and wrong guesses.** The journal's own account of drift made the fade of the limit the first suspect, but the loss wandered and did not climb. Logging each maker's credit showed the cut, and a run without it confirmed that.
The same maker still leans on the lowest block that all its phones reach, and was cut to about 0.8 in rounds 100 to 200.
That run, and those with a push, had the first fix of [the floor](the-floor-overrode-the-limit-on-swings.md). Under it this maker rose by 0.012, and the one whose text the model already knew by 0.036.

# A block that one maker alone reached stopped every aggregator

**Found by.** A model testing the aggregators' core.

**How it showed.** With three makers, of which only one had phones that reach the lowest block, that block was `applied` at a rate of 0 for 25 rounds. In round 26 every aggregator exited with `ZeroDivisionError`, and again after each restart.

**Cause.** `votes.reach` drops the highest maker, so the block's reach was exactly 0, and so were its limit and its rate. From step 25 `Rule.after` divides the rate by the anchor, and both were 0.

**Fix.** Reach is at least the highest maker's share over the number of makers. With three makers the block then moves at up to 0.14% of the fastest block's rate. No limit takes a rate below 1e-30.
A stored rate of 0 begins the layer's search again. That is needed because a lone maker has always "taken over" its layer, whose rate then may not rise: it would have stayed where it was. For the same reason such a rate may now rise to the optimiser's least.

**Test.** `tests/learning/test_policy.py`: `test_a_block_that_only_one_maker_reaches_moves_in_every_round` and the two after it.
A real cluster of 0.3.0 was also run until it stuck in round 26, and its servers were then restarted on the fixed code. It published that round with all six receipts, and the block's file changed in it and in each of the next three.

**Cost.** One maker that lies about its reach can raise a block's limit to `(1 / makers) ^ reach_power` of the fastest rate. That is 0.14% with three makers, and 0.0002% with nine.

**Tries and wrong guesses.** Two other fixes were dropped on paper. Holding every rate at the optimiser's least would undo the fading limit, which is what bounds a biased block's drift. Using the plain mean only where the trimmed one is exactly 0 fails once a second maker has ever had one phone there: its share decays towards 0 and never gets to it.

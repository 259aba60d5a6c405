# The rate's floor overrode the limit on swings

**Found by.** A model reading the rule.

**How it showed.** It was not seen. From step 51 a layer that swung could not slow below its floor, and swings had taken SmolLM2 above its start in earlier steps.

**Cause.** The floor was applied after the limit.

**Fix.** A second limit comes after the floor. It slows a layer whose mean points against its momentum by a cosine of over 0.6. SmolLM2's harmful swings had reached 0.78.

**Test.** `test_the_floor_gives_way_to_a_strong_swing_but_not_to_noise`, in `tests/learning/test_rates.py`.

**Cost.** A maker that swings hard on purpose can now hold a layer at its first rate after step 50 too. A swing of under 0.6 still goes on at the floor.

**Tries and wrong guesses.** The first fix applied the usual limit, with its allowance of 0.2, after the floor. It passed every test, but in the long run the rates sank as they did before there was a floor: the head's from 0.02 to 0.001.
We blamed that for the run's poor late gain, and were wrong. [Gradient importance](../importance-by-default.md) was on too, and the run stalls in the same way with the floor held. By prices alone the gain at round 2,000 is now 0.910, as it was.
At the floor, noise alone gives a cosine of 0.2 on average, and of up to 0.45 on some layers.

We also expected SmolLM2 to show the fault when run on. With 32 phones for 160 rounds it fell at every scoring: from 4.791 to 4.110 under the old rule, and to 4.109 under the first fix.

# A holder took back a draw that had never reached the weights

**Found by** a model reading the leader's wait for noise.

**How it showed.** A holder drew for round 2, and was cut off before its codes were stored. In round 3 it took that draw back. So the weights kept round 1's draw for good, and gained most of round 2's with the opposite sign.

**Cause.** A holder took back its last draw whose round had a plan, whether or not the plan had that draw. A close waited up to 10 s for a draw to hide this, and stopped waiting once the holder missed a greeting.
The same happened on a layer that was below Q, and for a bucket that was spoiled or lost.

**Fix.** Each version notes, for every maker and layer, the last round whose draw reached the weights. The holder is told, and [takes back that one](../several-draws.md#what-a-holder-refuses). The close's wait is gone.

**Test.** `test_a_draw_that_misses_the_seal_is_passed_over_and_the_last_one_is_taken_back` in `tests/simulation/test_noised.py`. The simulated world and the chaos checker now refuse any step that takes back a draw which no version has.

**Cost.** A few bytes for each maker and layer in the learning state. A holder of 0.6.0 ignores the note.

**Tries and wrong guesses.** The lead was that `Noises._try` never renewed its wait. That was true, but renewing it would have mended only a holder that came back before the seal.

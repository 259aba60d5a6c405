# A block that never stepped counted as the fastest

**Found by.** A model testing the learning rule on real servers.

**How it showed.** No phone reached block 0, and half reached block 1. Block 1 took nine times the rate that its reach allows.

**Cause.** The fastest rate was taken over all blocks. One that had never stepped counted with its first rate.

**Fix.** Only blocks that usually have half of Q or more count.

**Test.** `test_a_block_that_never_steps_is_no_measure_for_the_others` in `tests/learning/test_unequal_makers.py`.

**Cost.** None.

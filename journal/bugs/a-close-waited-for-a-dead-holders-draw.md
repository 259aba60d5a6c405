# A close waited ten seconds for a holder that died as it drew

**Found by.** A model running chaos on new seeds.

**How it showed.** `layerfold chaos --masked --private --seed 71004` missed its pace twice on busy cores, with no violation. One round took 12 s.

**Cause.** [The wait for noise that is already drawn](a-paused-holder-left-noise-in-the-weights.md) ran to its bound though the holder refused connections. The log shows exactly ten seconds from the draw to the close.

**Fix.** The wait ends once the holder fails a greeting.

**Test.** `test_a_close_does_not_wait_out_a_holder_that_died_as_it_drew` in `tests/simulation/test_noised.py`.

**Cost.** A holder that is cut off for a few seconds just after it drew can now leave that draw out, as one that was away for ten did. [A later fix](a-draw-that-was-never-added-was-taken-back.md) ended that, and removed the wait.

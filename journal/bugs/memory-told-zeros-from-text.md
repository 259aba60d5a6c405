# An aggregator's memory told zeros from text

**Found by.** A model that tested the known issues on real processes. The issue had been listed as one of timing only.

**How it showed.** With no credential, `process_resident_memory_bytes` on `/metrics` told whether the first phone of a private round had sent zeros, in 60 of 60 rounds. It grew by 14.7 MB for noise and by 2.1 MB for zeros.

**Cause.** Zeros and NaN got a multiplier of 0, and the fold skipped them. A sum is a fresh mapping, so its pages stayed untouched.

**Fix.** A layer too small to scale gets a multiplier of 1, under which it rounds to zeros, and takes the path of any other. For a layer that is not finite the fold reads a blank mapping of the same encoding, which takes no memory. A replay does the same, also for the logs of 0.3.0.

**What did not work.** Two were ruled out by reading. Folding a NaN under a multiplier of 0 gives NaN, whose integer is not 0. Hiding the figure would leave the same signal in the host's own monitoring.

**Test.** `test_a_fold_takes_the_same_memory_whatever_the_values` in `tests/privacy/test_rounds.py`.

**Cost.** A phone with no text costs a fold, like any other.

# `compare` flattered the rival of an 8-bit release

**Found by.** A model testing [the fix of 8-bit trials](an-8-bit-trial-was-scored-in-float32.md).

**How it showed.** A version that was worse in both precisions was called better than an 8-bit release, and then shipped in 8 bits unasked. No release had this.

**Cause.** A version that was not shipped was scored in float32, whatever its rival was.

**Fix.** It takes its rival's precision. If the operator asks for float32 all the same, a release in 8 bits asks first.

**Cost.** None.

**Test.** `test_the_rival_of_an_8_bit_release_is_rounded_too`, in `tests/operator/test_verdicts.py`.

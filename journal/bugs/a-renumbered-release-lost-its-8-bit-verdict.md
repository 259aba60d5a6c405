# A renumbered release lost its 8-bit verdict

**Found by.** A model testing [the fix of 8-bit trials](an-8-bit-trial-was-scored-in-float32.md).

**How it showed.** A float32 release had been found worse in 8 bits. After a revert to it, the new number shipped in 8 bits unasked.

**Cause.** Every result on the release kept the release's number, so none counted for the same weights under another.

**Fix.** Only those in the precision that it ships in keep it.

**Cost.** None.

**Test.** `test_an_8_bit_verdict_on_the_release_holds_under_its_next_number`, in `tests/operator/test_verdicts.py`.

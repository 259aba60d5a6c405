# `compare` flatters the rival of an 8-bit release (open)

**Found by.** A model testing the fixes to learning and shipping.

**How it shows.** With a release in 8 bits, `compare 1` called a version better that was worse in both precisions, and it shipped unasked, in 2 runs of 2.

**Cause.** The candidate is scored in float32 against the release in 8 bits.

**How bad.** Serious: any harm below the cost of rounding passes as a gain.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/verdicts/compare_flatters_a_rival_of_an_8_bit_release.py`, an expected failure.

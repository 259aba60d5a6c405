# The smallest `learning.rate` applied layers at a rate of 0

**Found by.** The seeded histories, once they took `learning.rate` down to its bound.

**How it showed.** With a rate of 5e-324, five of twelve histories published a layer as applied, with a `rate` of 0.

**Cause.** The product of the setting and the layer's own rate underflowed.

**Fix.** No step takes a rate under 1e-30, which already bounds the layer's own.

**Test.** `tests/simulation/test_histories.py`: `test_no_history_stops_the_rounds`.

**Cost.** None.

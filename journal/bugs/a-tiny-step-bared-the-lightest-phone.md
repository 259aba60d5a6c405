# A tiny step bared the lightest masked phone

**Found by.** A model testing the secrecy of masks.

**How it showed.** Nine heavy phones' values saturated. With those taken off, the sum had a cosine of 0.61 with the light one.

**Cause.** A phone accepted any step, whatever its weight.

**Fix.** [Every phone sends one length](../masks-one-length.md), which follows from the bits and the largest bucket. The terms have no step.

**Test.** `tests/masks/test_honest_sums.py::test_no_honest_bucket_is_dropped_or_wraps`.

**Cost.** That of [the new terms](../masks-one-length.md#what-it-costs).

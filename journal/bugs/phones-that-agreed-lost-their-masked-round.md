# Phones that began to agree lost their masked round

**Found by.** A model testing the sums of masked rounds.

**How it showed.** When their cosine rose from 0.01 to 0.6, all 360 layers were dropped, and the version had the old weights.

**Cause.** That of [the wrapped sum](a-wrapped-sum-was-published.md), further on. The chaos checker excused a round whose opened buckets were all dropped.

**Fix.** [Every phone sends one length](../masks-one-length.md), which follows from the bits and the largest bucket. The checker now takes any dropped honest bucket, and any such round, for a violation.

**Test.** `tests/masks/test_honest_sums.py::test_no_honest_bucket_is_dropped_or_wraps`.

**Cost.** That of [the new terms](../masks-one-length.md#what-it-costs).

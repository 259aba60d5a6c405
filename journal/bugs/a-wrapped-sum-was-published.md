# A masked sum that had wrapped was published

**Found by.** A model testing the sums of masked rounds.

**How it showed.** When the cosine between phones rose from 0.01 to 0.2, the version was 72% off, with nothing dropped and no warning.

**Cause.** The step suited the last round's agreement. Sums of up to 2.4 times its deviation were accepted, and by then several values in a hundred have wrapped.

**Fix.** [Every phone sends one length](../masks-one-length.md), which follows from the bits and the largest bucket. Each phone also cuts its values, so that a full bucket stays in range. The error is now 2%. A bucket that 0.5.0 left open is accepted only up to 1.5 deviations.

**Test.** `tests/masks/test_honest_sums.py::test_no_honest_bucket_is_dropped_or_wraps`. Also `tests/masks/test_old_buckets.py`.

**Cost.** That of [the new terms](../masks-one-length.md#what-it-costs).

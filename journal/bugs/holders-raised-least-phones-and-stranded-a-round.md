# Holders that raised `least_phones` refused a whole round

**Found by** a model testing masked rounds under faults.

**How it showed.** Three holders went from 10 to 12. Buckets of 15 got receipts, and not even `end-round` published them.

**Cause.** A holder judged the terms' number, and not the buckets.

**Fix.** It votes, and withholds only a bucket that is under its own number. Aggregators stop counting if too few holders accept the terms' number.

**Test.** `test_no_aggregator_counts_what_too_few_holders_would_open` in `tests/simulation/test_holder_faults.py`.

**Cost.** If most holders raise it, a counted bucket that is under the new number is dropped as `no_key`.

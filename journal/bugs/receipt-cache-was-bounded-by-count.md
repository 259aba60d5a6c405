# The cache of old receipts was bounded only by count

**Found by.** A model stressing the servers, from the code. It was not run to exhaustion.

**How it showed.** 128 shards of receipts with hundreds of layers each would take gigabytes.

**Cause.** The bound assumed receipts of a few layers.

**Fix.** The cache holds as many shards as fit 128 MiB at the size of the last one read.

**Test.** `tests/simulation/test_answers.py`: `test_the_cache_of_old_receipts_is_bounded_by_bytes`.

**Cost.** Very deep updates have their shards read more often.

# A silent name server could take every thread from uploads

**Found by.** A lead of a model reading the aggregator. It was shown in a test of the loop, and not on a cluster.

**How it showed.** While look-ups of as many names as the loop has threads were waiting, no other work on those threads began. That is six on two cores, and the work includes checking an upload and cutting a commit into pieces.

**Cause.** asyncio resolves names on its default threads.

**Fix.** An aggregator resolves them on threads of their own.

**Test.** `tests/support/test_serving.py`: `test_a_silent_name_server_takes_no_thread_from_other_work`.

**Cost.** None.

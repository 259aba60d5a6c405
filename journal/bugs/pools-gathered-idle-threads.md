# Pools gathered idle threads on Python 3.12

**Found by.** A model looking for what grows in a soak.

**How it showed.** On Python 3.12.1, two aggregators had 123 and 112 threads after about 150 rounds, and were creeping toward 600.

**Cause.** From 3.12 the library's pool loses count of an idle thread when a busy one takes its job first. It then starts another, up to its limit, at any load.

**Fix.** `support/threads.py` counts the jobs that end instead. The same run then had 25 and 31 threads.

**Test.** `tests/support/test_threads.py`.

**Cost.** It replaces a private field of the library's pool, which a later Python may rename.

# Slow storage made every aggregator step aside

**Found by** a model trying to break the aggregator's fixes.

**How it showed.** With 2.2 s of queue before the storage nodes, both aggregators left a close and could not join again. Release 0.3.0 closed the round in 33 s.

**Cause.** An aggregator had just been made to leave a close after three late looks at the nodes, without asking whether the others did better.

**Fix.** Its beat says that it misses the nodes, and it leaves only if another's does not.

**Test.** `tests/simulation/test_slow_health.py`.

**Cost.** One more field in each beat.

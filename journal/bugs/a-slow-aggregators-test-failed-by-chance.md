# The test of a slow aggregator failed by chance

**Found by** `make test-new-seeds SEED=40001`, and traced by a model that recorded requests under faults.

**How it showed.** `test_a_slow_aggregator_only_sends_its_sums_and_a_leader_that_can_be_spared_too` gave a layer to its slow server. With `LAYERFOLD_SEED` from 40000 to 40099, 47 of its 200 cases failed.

**Cause.** The test was wrong. Each write took 1 s, or 2 s on the slow server, but a close ranks servers by bytes a second, and the test's commits have 373 to 1,383 bytes.
So a quick server with small commits could measure 421 bytes a second, and the slow one 456. The first guess, that the plan came before a beat told the speed, was wrong.

**Fix.** A write now takes time by its bytes: 800 a second, and 400 on the slow server. The ratio, the workload and both assertions are as before.

**Test.** All 200 of those cases pass. With `_SLOW_SHARE` lowered to 0.45, so that half speed no longer counts as slow, the case of eight layers fails on each of ten seeds.

**Cost.** None.

# A bucket that six holders could open was dropped while two were paused

**Found by** a model testing masked rounds under faults.

**How it showed.** Three holders had dropped a key early. With two others paused at the close, its 10 updates were dropped as `no_key`.

**Cause.** The answers were final once seven holders had their box key, counting those that withheld the bucket.

**Fix.** A bucket is not given up while the silent holders could bring it to enough shares.

**Test.** `test_a_bucket_waits_for_silent_holders_that_could_open_it` in `tests/simulation/test_holder_faults.py`.

**Cost.** A hostile phone that seals junk to some holders could make a round wait for one that is down, [until holders said why they withheld](one-phones-junk-shares-stalled-a-round.md).

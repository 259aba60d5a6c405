# `retention` deleted receipts with no question

**Found by.** A model testing backup and recovery.

**How it showed.** After a long pause and a restart of one aggregator, `retention --receipt-days` exited with 0, and the leader deleted every receipt within seconds.

**Cause.** Receipts expire by the lesser of two ages, the date's and the service's. The second includes the time since this process first saw the open round. The question was worked out on a new process, and the deletion on an old one.

**Fix.** When the time is shortened, the question goes by the date alone, which no aggregator's reckoning exceeds.

**Test.** `test_retention_asks_through_a_server_that_has_just_started` in `tests/operator/test_versions.py`.

**Cost.** After an outage the question may count receipts that will go only once the service has run as long again.

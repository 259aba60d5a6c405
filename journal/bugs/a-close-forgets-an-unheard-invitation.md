# A close did not wait for a phone whose invitation nobody had heard of

**Found by.** a model checking a record of clients' requests under faults. It then showed it on real servers, four times of four.

**How it showed.** An aggregator invited a phone, took its whole body, and was cut off before its next beat. The round closed without waiting, and the phone was told `stale`. No receipt was lost.

**Cause.** A close waits for a lost aggregator's phones only while more were invited than are counted, and it knows of invitations only from beats.

**Fix.** None yet. Waiting after every loss of an aggregator that had not flushed would cover it, at up to twice `flush_s` each time. That has not been tried.

**Test.** An expected failure, with its control, in `tests/known_issues/test_servers.py`.

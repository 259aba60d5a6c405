# A server without the ledger kept its phones with `in_progress`

**Found by.** A model checking a record of requests.

**How it showed.** An aggregator held a whole body and then lost the ledger. It answered each look-up `in_progress`, so the client stayed with it for 16 s, and came to another 2 s after the seal. It said so up to 13.5 s after another server had said `stale`.

**Cause.** A late answer had just been made `in_progress` whenever an attempt was being saved, even when the ledger's silence was why it was late.

**Fix.** That needs a read of the ledger since the request began. Otherwise the answer stays `unavailable`.

**Test.** `tests/simulation/test_answers.py`: `test_only_a_server_that_reaches_the_ledger_says_that_it_is_saving`.

**Cost.** In an outage of the whole ledger, phones go round the servers. They ask before they send again.

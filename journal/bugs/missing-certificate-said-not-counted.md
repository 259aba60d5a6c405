# A server that wanted a client certificate said "not counted"

**Found by.** A model testing the phones.

**How it showed.** One aggregator was given `[tls] ca`. A phone with no certificate asked it about a counted update and got the final `forbidden`, though the other aggregator had its receipt.

**Cause.** One refusal served every route, and on an update's it has a meaning that this server had not checked.

**Fix.** On `/v1/updates/` the reason is `unavailable`, with the same message. Released clients then go to another server too.

**Test.** `test_an_aggregator_that_wants_client_certificates_answers_health_checks_without_one` in `tests/trust/test_tls.py`.

**Cost.** If every server wants a certificate, a phone that has a ticket and none tries for as long as its patience lasts.

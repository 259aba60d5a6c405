# The balancer kept phones on an aggregator that could not serve

**Found by.** A model testing faults between sites.

**How it showed.** One aggregator of two was cut off from storage, and nginx still reached it. In 80 s, about half of 20 uploads and of 20 check-ins failed.

**Cause.** nginx hashes the credential, and moved on only after a failed connection. Its free edition polls no `/readyz`.

**Fix.** Small requests go on to the next aggregator after a 503. An upload cannot be sent twice, so a subrequest first asks `/readyz` along the same order, and the upload goes to the first that is ready. That request has the ticket, and is answered for its model. A counter in a header, hashed with the credential, would also move a phone after `overloaded`, but no released app sends one. `max_fails` lets one caller's refusals set every server aside.

**Test.** `tests/client/test_balancer.py::test_no_phone_is_kept_on_an_aggregator_that_answers_and_cannot_serve`.

**Cost.** One more request and TLS handshake for each upload and look-up, not measured. An upload still waits at a ready aggregator that is overloaded.

**The first fix hid refusals.** nginx gives its last try's result, so a dead aggregator turned the live one's 503 into a bare 502, as a model testing the fix found. Such a request is now sent once more, and takes any answer.

# A frozen server held a request for receipts for two minutes

**Found by.** It was left by [the fix that gave receipts more time](makers-requests-had-no-deadline.md).

**How it showed.** An `OperatorClient` had used a server, which then froze. `receipts` waited 120 s before it asked another, where other calls wait 15 s.

**Cause.** A server reads all of a round's receipts before it answers, so that call allows eight times the silence. Only a client's first call looks for a ready server.

**Fix.** While it waits, the client asks that server's `/healthz` after every `timeout_s`, and leaves if that is silent for as long.

**Test.** The last two of `tests/operator/test_silent_servers.py`. The expected failure that they replace froze only one route, as no frozen process does.

**Cost.** A frozen server still costs 30 s. Behind a balancer another server may answer for its health, and the wait is then as before.

**Weighed.** Asking a second server after 15 s would work behind a balancer too, but would read every large round twice.

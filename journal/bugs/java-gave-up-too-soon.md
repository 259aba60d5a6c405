# The Java phone gave up on one 503, or within a restart

**Found by.** Two models testing the clients.

**How it showed.** One 503 on `/v1/info` ended it. And a draining server used up its 30 attempts in 2 to 4 s.

**Cause.** The keyring was fetched outside the retry loop. And `retry_after_s`, which is 0 for `draining`, replaced the back-off.

**Fix.** The keyring is fetched inside each attempt, from that attempt's server. The back-off is added to `retry_after_s`.

**Test.** `test_java_waits_out_a_busy_keyring_a_drain_and_a_balancer` in `tests/trust/test_java.py`.

**Cost.** None.

**Since.** The Java phone and its tests went in `5f68bad1`, when the phone library took its place.

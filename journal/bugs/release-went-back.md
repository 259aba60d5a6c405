# A slow call returned an older release

**Found by.** A model testing the clients.

**How it showed.** Of two `release()` calls on one client, the slower returned release 1 after the other had returned release 2.

**Cause.** The number was compared before the signature was checked, and that check can wait for the keyring.

**Fix.** `Servers.call` takes a `check`, which runs inside each attempt. It checks the signature first and the number last, and nothing waits between that and the change of state. `latest` and `check_in` use the same order.

**Test.** `test_a_slow_release_does_not_follow_a_newer_one` in `tests/client/test_answers.py`.

**Cost.** None.

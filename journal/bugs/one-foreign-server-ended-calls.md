# One foreign address ended a third of all calls

**Found by.** A model testing the clients.

**How it showed.** With two sound aggregators and one address of another cluster, 10 to 14 of 30 check-ins raised "the keyring is not signed by root_key".

**Cause.** The keyring was verified after the call that fetched it had returned, so a bad one had no failover.

**Fix.** It is verified inside the attempt. After a bad certificate, the server that showed it is asked for the keyring, and a failure there counts against that server only.

**Test.** `test_a_server_with_another_certificate_and_keyring_is_left` in `tests/client/test_answers.py`.

**Cost.** None.

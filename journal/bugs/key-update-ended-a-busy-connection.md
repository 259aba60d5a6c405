# A TLS key update could end a busy connection

**Found by.** A reading of the transport against the guarantees.

**How it showed.** It was read from the code: a request for new keys, while earlier records still waited for the socket, ended the connection. The new test then showed it.

**Cause.** A link had room for one run of unsent records, and an answer had nowhere to wait.

**Fix.** Answers join the unsent records, up to 168 KiB in all, and leave with the next send.

**Test.** `tests/support/test_hostile_peers.py`: `test_a_peer_may_ask_for_new_keys_while_records_wait_for_the_socket`.

**Cost.** None.

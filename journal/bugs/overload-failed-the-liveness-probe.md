# Overload failed the liveness probe

**Found by** a model testing overload.

**How it showed.** At four times the load that they could serve, aggregators reset 75 to 80 of 80 calls of `/healthz`, and as many of `status`. The chart would have restarted every pod at the peak.

**Cause.** The door reset connections before it knew their kind, and probes share the phones' port.

**Fix.** Connections now wait in a lobby, which has a line for each TLS library and private address. The lines take turns, and a full lobby drops from its longest. [The decision](../handshakes-last.md) has the figures, and says why probes got no port of their own.

**Test.** `test_a_probe_is_next_but_one_however_many_phones_came_before_and_after` and `test_a_full_lobby_drops_the_oldest_of_its_longest_line`, in `tests/aggregator/test_lobby.py`.

**Cost.** One more system call for each connection that has to wait. In overload, each TLS library gets an equal share of the handshakes, whatever its share of the phones. The operator's commands no longer offer ciphers without AEAD, which aggregators never took, but a very old proxy might need.

**What is left.** A monitor that comes through the phones' own TLS proxy is of their sort, and waits with them.

# The peer port opened to every address without TLS

**Found by.** A model that followed the other testers' leads.

**How it showed.** An aggregator with everything on loopback but `peer_address` listened on every address, with no TLS and no `private_network`.

**Cause.** The check at the start did not look at `peer_address`.

**Fix.** It does, and refuses to start.

**Test.** `test_a_peer_port_off_loopback_needs_tls` in `tests/trust/test_tls_choices.py`.

**Cost.** None.

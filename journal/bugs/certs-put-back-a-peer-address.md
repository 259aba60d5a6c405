# `certs` put back a `peer_address` that was taken out

**Found by.** A model testing the fixes to `certs`.

**How it showed.** An operator deleted `peer_address` from `aggregator.toml`, and a plain `certs` wrote it again. The peer port would have moved at the next restart.

**Cause.** A value that was absent was taken for a new one, though the hosts had not changed.

**Fix.** An absent value is an edit like any other, and is written only when the hosts change it.

**Test.** `test_a_peer_address_that_was_taken_out_stays_out` in `tests/trust/test_certs.py`.

**Cost.** None.

# A storage node on `[::]` lacked IPv4 on some hosts

**Found by.** A model reviewing the system from outside.

**How it showed.** With `net.ipv6.bindv6only = 1` a new cluster never formed.

**Cause.** The socket took the host's default for `IPV6_V6ONLY`.

**Fix.** It asks for both families.

**Test.** In `tests/storage/test_connections.py`: `test_every_address_includes_ipv4_whatever_the_hosts_default`.

**Cost.** None.

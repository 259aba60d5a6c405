# A failed handshake counted as a frozen etcd

**Found by.** A model testing [the restart of a frozen etcd](a-frozen-etcd-kept-its-place.md) before its release, on real processes.

**How it showed.** One node of three was dead, and the certificates ended under load. Open connections kept the quorum. Then both nodes ended their sound etcd, and the new ones could not connect until the renewal.

**Cause.** Every failed call but a refused connection counted as silence, even a TLS error or an error status, which only a running etcd can give.

**Fix.** When a node looks at its own member, these count as answers. A change of the lists still does not count on such a member, since there the mistake only makes it wait.

**Test.** `tests/starts/test_histories.py`: `failed_handshakes_beside_a_dead_node`.

**Cost.** None known. A frozen etcd fails no handshake: the call runs out of time.

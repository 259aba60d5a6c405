# Recorded logs could be opened with a node's disk and the seal key

- **Found by** a model reading [the design](../bare-pieces.md), which admitted it.
- **How it showed.** By reading. A recording of the traffic to storage held sealed updates, and a disk keeps the salts of more rounds than it keeps logs of.
- **Cause.** Sealed logs and sums travelled outside TLS, and etcd erases nothing that it deletes.
- **Fix.** They travel inside TLS again, and the code that took them out is gone. The salts stay, since stored logs need them.
- **Test.** `tests/storage/test_wire_secrecy.py`.
- **Cost.** When it was built, leaving TLS saved 14 of a lean round's 308 core-s. Not measured again here.
- **Tries, and what remains.** A second cipher under a key for each request would do as well. It would save only TLS's copies, and keep a format of our own. Not built.

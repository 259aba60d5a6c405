# Callers without a certificate took every connection

**Found by.** A model reading the server. One testing the known bugs showed it.

**How it showed.** 4,600 silent connections had 5 to 12 of 20 calls with a certificate turned away, and stalled a round for 15 s or more when they hung up.

**Cause.** Each connection got a thread and one of 4,096 places before it had said anything.

**Fix.** A silent connection waits with no thread, for 10 s at most. One that has spoken and shown no certificate has a thread in a second pool. The first pool may take a quarter of the limit on files, and the second holds 512. Each drops the oldest of the address that has most. At first it dropped the oldest of all, so a flood that filled a pool within one handshake's time pushed that handshake out.

**Test.** In `tests/storage/test_connections.py`: `test_callers_without_a_certificate_cannot_take_every_connection` and `test_a_flood_from_another_address_pushes_out_no_slow_handshake`.

**Cost.** A flood that comes from the caller's own address, or from about as many addresses as a pool has places, cannot be told from the caller before its certificate.

**Firewalls.** One that dropped bytes outside TLS could hold a commit for 15 s. That went with [bare pieces](../bare-pieces.md).

**Tries and wrong guesses.** At first the silent pool also held 512. The same attack then turned away 15 of 20 calls: it opened each dropped connection again, which pushed new callers out before they had spoken. With the larger pool, here 5,000, floods of 9,000 and 18,000 from a process of their own turned away none of 20, in one run each. With 9,000 in the caller's own process all 20 failed, twice, most likely because that process was too busy to speak.

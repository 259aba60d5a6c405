# Callers without a certificate took every connection

**Found by.** A model reading the server. One testing the known bugs showed it.

**How it showed.** 4,600 silent connections had 5 to 12 of 20 calls with a certificate turned away, and stalled a round for 15 s or more when they hung up.

**Cause.** Each connection got a thread and one of 4,096 places before it had said anything.

**Fix.** A silent connection waits with no thread, for 10 s at most. One that has spoken and shown no certificate has a thread in a second pool. Each pool holds 512, and drops its oldest.

**Test.** In `tests/storage/test_connections.py`: `test_callers_without_a_certificate_cannot_take_every_connection`.

**Cost.** A flood that opens over 512 connections within one handshake's time can still push that handshake out.

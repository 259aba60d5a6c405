# After an outage, a close left out bodies whose phones had never stopped asking

**Found by.** A model testing the core under faults.

**How it showed.** Eight clients sent whole bodies as two of three storage nodes froze for 60 s, past the deadline. Each asked at most 15 s apart. After the thaw, 4 to 6 heard `stale`.

**Cause.** A look-up noted its phone only after checking the ticket, which fails once the last read of the ledger is `give_up_s` old. So the close took them for gone.

**Fix.** A look-up that fails before that notes the phone by the ticket's signature alone, as an upload does.

**Test.** The last test of `tests/simulation/test_arrived.py`.

**Cost.** One hash for a look-up that fails. Not measured.

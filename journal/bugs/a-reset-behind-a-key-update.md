# A reset behind a key update lost a body, in two ways

**How it showed.** Once, in the sanitized run of `test_exactly_the_sound_bodies_arrive`, the body of seed 209 never arrived. Its peer is `deaf`: it sends all, waits for one byte of the echo, and resets. Sixteen runs of the test alone passed.

**Evidence.** Seed 209 asks for new keys three times, at bytes 76,687, 523,680 and 552,413 of 881,648. OpenSSL answers one request when it reads the next. That seed was played many times at once, noting the first record back and the peer's send queue at the reset. The first record was a key update every time.

| Server | Plays | Lost with bytes unsent | Lost with every byte acknowledged |
|---|---|---|---|
| As it is | 300 | 20 | 8 |
| Reads slowly | 200 | 200 | 0 |
| Reads slowly, and the peer waits for its queue to empty | 200 | | 22 |
| The same, after the fix to the server | 600 | | 0 |

Seed 92 asks once, so its first record was the echo. It lost none of 200. With both fixes, seed 209 lost none of 600, half of them with the slow server.

**Causes.** The question was whether the test or the server was wrong, and both were.

- The test took any byte for the echo, so its reset could drop its own unsent bytes.
- The server ended a read when its answer to a key update met the reset, though the rest of the body was in its kernel. No receipt had been given, so no promise was broken, but the phone had to send that part again.

**Fix.** While a link reads, an answer to a peer that has gone is dropped. The test's peer waits for decrypted bytes. Its seeds and its assertions are unchanged.

**Test.** `tests/support/test_hostile_peers.py`: `test_bytes_that_came_before_a_reset_are_read_though_no_answer_can_go_back`.

**Cost.** It was not recorded.

# A body that could never count held a close

**Found by.** A model trying to break [the fix that made it](body-turned-away-missed-the-close.md), and a reading of the fault injector's phones.

**How it showed.** A phone sent 100 of 40,000 bytes and hung up or reset, and the next close waited 4 × `flush_s` for it. So did one whose faulty update was turned away once and then refused for good.

**Cause.** A place in the close was withdrawn only by a connection that had been drained. One that had gone before its handler began, or was aborted, kept it. And a final refusal withdrew only its own attempt.

**Fix.** The parser says whether a vanished sender's body had ended, and an aborted connection asks the kernel what it holds. A final refusal withdraws every attempt with its digest.

**Test.** The last two of `tests/simulation/test_answers.py`, and `tests/aggregator/test_unread.py`: `test_a_connection_that_was_reset_still_tells_how_much_had_come`.

**Cost.** None.

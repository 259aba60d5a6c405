# A whole body that was turned away unread missed the close

**Found by.** A model reading the audit's excuses against the promise, and a model trying to break the aggregator's fixes.

**How it showed.** A phone sent a whole body while the round was open, was told to try again, and then heard `stale`. That happened after `in_progress` behind its own unfinished upload, and after `unavailable` from a server that could not store. The only early answer that the promise excepts is `overloaded`.

**Cause.** The close remembered an unread body on one path only: when the time to screen it ran out, and the request had no `Expect`. The Python client sends its body unasked after 2 s, so it missed even that path. `draining`, `behind` and `rate_limited` had the same gap.
Two smaller faults lay beside it. A refused `PUT` did not count as asking, so a phone that only resent was given up after 4 × `flush_s`. And a phone had one entry for all its attempts, which a `digest_mismatch` of one removed for the others.

**Fix.** One place, at the end of every upload that was never read, gives the phone a place in the close if the answer is one of those five and the body was on its way. The connection is drained anyway, and if the body then proves short, that place goes. An entry lists its attempts.
The audit's `arrived` lost its excuse for a body behind another, and now follows a body that was told to try again to its phone's next answers. It excuses a frozen server only if the freeze could outlast the close's patience.

**Test.** `tests/aggregator/test_unread.py`: `test_a_close_waits_for_a_whole_body_behind_its_phones_unfinished_one`, and the last four of `tests/simulation/test_answers.py`.

**Cost.** A phone that is turned away like this and never returns holds a close that begins in the next 4 × `flush_s` until then. One that keeps asking, and never sends again, can hold it for 12 × `flush_s`.

**Tries and wrong guesses.** Letting the whole body end the unfinished one would need no wait, but the protocol promises `in_progress` while the first is moving. A test with a body one byte short failed under TLS: the drain counts records as they come, so it can only rule out a body that is short by more than their overhead.
We also took the bodies that a dead server's last beat does not name to be beyond any fix. [They are not](body-between-beats-missed-the-close.md).

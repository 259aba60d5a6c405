# A whole body was forgotten if its sender hung up while it waited

**Found by.** A model checking a record of requests, within minutes of [the fix that it read](body-turned-away-missed-the-close.md).

**How it showed.** On the path that aiohttp parses, as for a proxy's HTTP/1.0, a whole upload waited for the ledger or for its phone's other upload, and its sender hung up. The close did not wait for it, and the resend was `stale`. The plain path counted it.

**Cause.** That path took the connection from the parser only when the body was let in. Until then aiohttp saw the hang-up, and dropped the bytes that it held. The new code that kept a place also raised on them.

**Fix.** Both paths take the connection and its bytes as the handler begins. If the connection had ended even before that, a whole body is taken from the parser's buffer, and the door no longer drops an upload whose phone has gone.

**Test.** `tests/aggregator/test_unread.py`: the two tests named `test_a_whole_body_is_counted_though_its_sender_...`, and the last of `tests/aggregator/test_door.py`.

**Cost.** None.

**Tries and wrong guesses.** At first such a request only kept a place in the close. Its phone had gone, so the close waited in vain, and for a minute if anyone looked the update up. A model running a soak saw one round stall for 45 s, probably so.

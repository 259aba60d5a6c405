# A comparison made a slow phone miss the round

**Found by.** A model testing the clients.

**How it showed.** A phone had trained with 10 s left of 60, compared two versions on a slow link, and was `stale` by 5 s.

**Cause.** The comparison's patience was half of the time left at the invitation, and at least 10 s, but began after the training. Scoring had no limit.

**Fix.** The client notes when the round is due. Downloads and scoring together get half of what is left when they begin. `asyncio.timeout` replaces `wait_for` here and everywhere else in the source, because the latter can swallow a cancellation in Python 3.11.

**Test.** `test_a_comparison_is_dropped_once_training_has_used_the_rounds_time` in `tests/client/test_transfers.py`.

**Cost.** A phone invited after the deadline compares nothing. A phone cannot know that a round will reach its goal early, so a comparison can still make it late for that.

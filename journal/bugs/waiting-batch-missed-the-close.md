# A whole body that waited for its batch missed the close

**Found by.** A reading of the project's own record: the promise had been narrowed to fit a speed change.

**How it showed.** While requests were heard in batches, an upload could lie whole in its socket for half a second. If the round began to close meanwhile, it was told `round_closing` and then `stale`.

**Cause.** An upload counted as begun only once its handler ran.

**Fix.** An aggregator that learns of a close first hears every waiting upload, and treats those as in time. Only then does it tell the leader that it has finished. The manual lists the exceptions that the audit excuses.

**Test.** `tests/simulation/test_arrived.py`: `test_a_request_that_waited_for_its_batch_is_in_time`, and `tests/aggregator/test_unread.py`: `test_the_door_can_hand_over_every_upload_before_its_batch_is_due`.
The audit's `arrived` had missed a planted close that ignores unread bodies, since its load seldom left one unread for a second. The drill `arrivals` does so on purpose. With that fault planted it raised 9 flags in each of two seeds, and without it none for 21 waiting bodies.

**Cost.** About ten turns of the loop in each close.

# A resend kept the long waits of the queue that it had stood in

**Found by.** The tuning of the door of commits. One single-seed test failed at two aims and passed at a third, and that was put down to chance.

**How it showed.** In the model, with half the storage needed and a server lost, a phone that had to send again took 13 to 15 s in 5 of 30 seeds. The test allows 10.

**Cause.** The door was innocent: it refused no resend in any seed. Those phones had been turned away about 22 times before they were let in, and kept that backoff. When their server died, they slept for it before asking again.

**Fix.** In the client, the attempt that first begins the body counts as progress, so the backoff starts afresh, once. The model does the same. The slowest resend of the 30 seeds then took 6.5 s.

**Test.** `tests/simulation/test_capacity.py`: `test_a_resend_does_not_keep_the_waits_of_the_line_that_it_stood_in`, on 14 seeds of the model. The old test is unchanged.

**Cost.** An upload's patience starts afresh once more.

**Tries and wrong guesses.** The first guess was the door's rule that keeps everyone out while a commit has stalled. Logging each refusal of a resend found none.

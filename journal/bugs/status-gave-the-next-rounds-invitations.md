# A status gave the next round's invitations as its own round's

**Found by.** A model running a checker of clients' records under faults.

**How it showed.** In 4 of 299 statuses, and in another run 1 of 388, `invited` was 0 or 1 in a round that had invited 14 to 32 phones well before. Each of those statuses had taken half a second or more.

**Cause.** The count was taken after the reads of the nodes' health and the history, from admission, which keeps only the newest round. A close in between reset it.

**Fix.** It is taken before anything is awaited.

**What did not work.** The first guess was that killed aggregators' invitations had been forgotten, but no fault was near.

**Test.** `test_a_status_that_a_close_overtakes_gives_its_own_rounds_invitations` in `tests/simulation/test_status.py`.

**Cost.** None.

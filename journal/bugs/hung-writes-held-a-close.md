# An aggregator whose writes hung held a close for over 30 s

**Found by.** A model testing the core. It was the half of [an earlier bug](aggregator-without-storage-held-closes.md) that the first fix left.

**How it showed.** The storage nodes answered an aggregator's checks of health, and took no write from it, as behind a link that passes only small packets. The first close after that waited for one write to time out, and then for `give_up_s`.

**Cause.** An aggregator left a close only if the checks failed. A short limit on the commit itself would also have ended one that is only slow on a full link.

**Fix.** Once a close has lasted `flush_s`, each aggregator also writes 8 KiB, and again every `flush_s`. That is one flight of TCP, so a full link delays it by a few round trips and not by the commit's size. One whose write has not landed in 8 s leaves, if another's took under 2 s.
A beat used to claim storage until a check failed. It now claims it only after such a write, so that a server which has just joined does not drive out the others when storage is slow for all.

**Test.** `tests/simulation/test_arrived.py`: `test_an_aggregator_whose_writes_hang_while_the_nodes_answer_soon_lets_a_close_go_on`. The test after it keeps a slow link in.

**Cost.** One small write for each aggregator in every `flush_s` of a long close. One that is wholly cut off now leaves early only if another's write is prompt.

**Tries and wrong guesses.** The test that first showed the bug could never have passed. Its phone did not send again, and a close rightly waits 4 × `flush_s` for such a phone.

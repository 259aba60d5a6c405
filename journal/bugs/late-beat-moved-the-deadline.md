# A beat that landed late moved the round's deadline

**Found by.** A model testing the aggregators' core noted it from the code, and another showed it by pausing a storage node.

**How it showed.** A leader's beat lay in a paused node's socket, and landed when the node woke. Aggregators set the round's clock back to it.

**Cause.** A beat compares only its member's key, so an old one replaces a newer one. Readers believed any reading that had changed.

**Fix.** The clock carries the revision that its writer had seen, and a reader keeps the newer reading.

**Test.** `tests/simulation/test_rulings.py`: `test_a_beat_that_lands_late_does_not_move_the_deadline`.

**Cost.** One field. A process whose first read finds a late beat still starts from it.

**Tries and wrong guesses.** A guard on the clock's key was dropped on paper: beats ride on claims and commits, which would fail with it.

# Holders that answered in 2.5 s stopped masked rounds

**Found by** a model testing masked rounds under faults.

**How it showed.** With three of nine that late, the next round invited nobody for 90 s.

**Cause.** A greeting had a fixed 2 s.

**Fix.** One greeting at a time outlasts its caller, and the next caller waits twice as long as that took, up to 9 s.

**Test.** `test_rounds_open_with_holders_that_answer_late` in `tests/simulation/test_holder_faults.py`.

**Cost.** Not measured.

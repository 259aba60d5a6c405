# `resume` acted twice

**Found by.** A model that sent commands through a proxy that held requests back.

**How it showed.** With its answers lost, one `resume` came again under a second id, and undid a confirmed `pause`.

**Cause.** It waits for a round that is ending and tries again, and took any `Unavailable` for that case.

**Fix.** The second try is a copy, with the same id and mark.

**Test.** `test_a_resume_whose_answers_are_lost_does_not_act_again` in `tests/operator/test_overtaken.py`.

**Cost.** Not measured.

**Tries and wrong guesses.** None.

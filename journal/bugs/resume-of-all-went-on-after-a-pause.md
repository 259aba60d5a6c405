# `resume --all` went on after a pause

**Found by.** A model that sent commands through a proxy that held requests back.

**How it showed.** It heard that `pause` had come first, and resumed the other two models anyway.

**Cause.** It took a new mark for each model.

**Fix.** All of its parts carry the mark of its first request. See [One mark a command](../one-mark-a-command.md).

**Test.** `test_a_pause_of_all_and_a_resume_of_one_keep_their_order` in `tests/operator/test_overtaken.py`.

**Cost.** Not measured.

**Tries and wrong guesses.** None.

# The same phones, less one, gave that one's update

**Found by.** It was known from the design of masks. A model testing their secrecy showed it with the phone library.

**How it showed.** After a `revert`, ten of eleven phones trained on their messages again. The two published steps differed by the eleventh's update, with a cosine of 1.0.

**Cause.** Neither client remembered what it had trained on.

**Fix.** Both do, and leave it out: [text is used once](../text-is-used-once.md). In Python the note has a place by default, as does the count of turns.

**Test.** `tests/phone/test_used_text.py`, and the last four of `tests/client/test_secret_text.py`.

**Cost.** A phone with no new text sits out of masked rounds that have no budget.

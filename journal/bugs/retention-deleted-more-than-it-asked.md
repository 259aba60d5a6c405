# `retention` deleted more than it asked about

**Found by.** A model running other testers' leads.

**How it showed.** It asked about three versions. Another operator's `unpin` asked nothing, since all were still kept. The yes deleted four.

**Cause.** The mark was taken after the answer. `release`, `unpin`, `settings` and `channel` were written the same way.

**Fix.** It is taken before the command reads anything. See [One mark a command](../one-mark-a-command.md).

**Test.** `test_an_answer_counts_only_for_the_state_that_was_asked_about` in `tests/operator/test_overtaken.py`.

**Cost.** Not measured.

**Tries and wrong guesses.** Sending the counts that were asked about was weighed. Each new round changes them, so a slow yes would never pass, and the retention deletes those versions in any case.

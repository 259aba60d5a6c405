# Saved settings counted as a choice of no privacy

**Found by.** A model testing keys and privacy.

**How it showed.** A cluster waited for a choice. The operator saved the output of `settings`, changed the deadline, applied the file, set a budget and resumed. Round 1 trained with no noise.

**Cause.** `settings` prints `privacy = "off"` when nobody has chosen, and any mention of privacy ended the wait. The budget then applied only from the next round.

**Fix.** A file's `off` is never sent, by `settings` or by `init`. Until the first `resume`, any change of privacy ends the open round, so the last choice is the one that the first phones get.

**Test.** `test_only_the_last_choice_before_resume_counts_and_a_saved_file_is_none` in `tests/operator/test_private.py`.

**Cost.** An operator who chose `off` in a file must now pass `--set privacy=off`.

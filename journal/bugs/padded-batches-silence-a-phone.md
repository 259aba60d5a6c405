# Padded batches silence a phone (open)

**Found by.** A model testing the fixes to budgets and recovery.

**How it shows.** Ten phones had only new messages, of 20 tokens padded to 32. They sent 40 of 40 batches in round 1 and none in round 2, which stayed open, in 2 runs of 2.

**Cause.** The note of used text takes eight pad tokens for text, in both clients. It came with [the rule that text is used once](../text-is-used-once.md).

**How bad.** Masked rounds without a budget stop.

**Fix.** None yet. Untried: leave runs of one token out of the note.

**Test.** `tests/known_issues/scripts/masked_sums/padded_batches_silence_a_phone.py`, an expected failure.

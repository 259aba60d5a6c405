# Restoring one backup twice spent the whole budget

**Found by** a model testing backup, restore and rescue.

**How it showed.** With the true `--last-version`, ε went from 2.53 to 8.00 of 8, unasked.

**Cause.** After the first restore the last version is a clock's number, and the difference was taken as 1.8 × 10^12 rounds.

**Fix.** The same as for [a rescue among the lost rounds](restore-after-a-rescue-refunds-budget.md): across a jump `resume` asks for `--spent`. In the same steps ε then went from 2.53 to 2.91.

**Test.** `test_rounds_are_not_counted_across_a_jump_in_their_numbers` in `tests/privacy/test_losses.py`.

**Cost.** One more question.

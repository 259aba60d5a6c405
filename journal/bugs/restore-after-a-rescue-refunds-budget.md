# A restore gave budget back if a rescue lay among its lost rounds

**Found by** a model testing backup, restore and rescue.

**How it showed.** With the true `--last-version` and unchanged settings, ε went from 4.152 to 3.574.

**Cause.** The lost rounds were counted as one period. The rescue had begun another, with a new turn for every phone, and had left no trace in the numbers.

**Fix.** Every rescue and restore now jumps by at least 1,000, to the clock's number. `resume` counts rounds only where the numbers show that there was no jump, and otherwise asks for `--spent`.

**Test.** `test_rounds_are_not_counted_across_a_jump_in_their_numbers` in `tests/privacy/test_losses.py`, and the seeded series in `tests/simulation/test_recovery.py`.

**Cost.** A cluster that has jumped once needs `--spent` if it loses 1,000 rounds or more. A rescue by release 0.3.0 made no jump, so the changelog asks for a new backup.

**Tries and wrong guesses.** Comparing the last version with the backup's date also finds a jump, but only if that date was right.

**A leftover.** With privacy switched off, `resume` did not ask across a jump, though the lost rescue had raised the account. One of 400 seeds of `tests/simulation/test_long_recovery.py` showed it. It now asks whenever there is an account: `test_an_account_with_no_budget_is_not_carried_across_a_jump_unasked`.

# A keyring's number went back after a fast clock and a restore

**Found by.** A model that tested the known issues on real processes.

**How it showed.** `keys replace` ran with the clock an hour fast. After a restore, the next keyring had a lower number, and phones that had saved the first refused it.

**Cause.** Only the clock stood for the keyrings that a backup had missed.

**Fix.** Each number is noted beside the root key, in `ROOT_KEY.number`, before it is used, and the next is above it. On a read-only disk the command says what to note.

**Test.** `test_keyrings_rise_across_a_restore_and_a_clock_that_was_fast` in `tests/operator/test_own_keys.py`.

**Cost.** None.

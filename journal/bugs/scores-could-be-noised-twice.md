# A round's scores could be noised twice

**Found by.** A model that read the journal, which said so of a lost file of scores.

**How it showed.** Only by reading. That case had been closed already: a publisher that cannot read the last scores releases none. Another was left.

**Cause.** The noise's key depended on whether the config held any wait for an operator, which can change between two attempts to publish. Each attempt stores its file.

**Fix.** A wait for a choice of privacy, which can begin at any moment, no longer counts. A real loss is recorded before its round can close.

**What did not work.** Going by `repeats_numbers` alone. It was too narrow for the existing test of a round that runs again after a loss.

**Test.** `test_every_attempt_to_publish_puts_the_same_noise_on_the_scores` in `tests/simulation/test_privacy.py`.

**Cost.** None.

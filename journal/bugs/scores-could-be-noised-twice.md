# A round's scores could be noised twice

**Found by.** A model that read the journal, which said so of a lost file of scores.

**How it showed.** Only by reading. That case had been closed already: a publisher that cannot read the last scores releases none. Another was left.

**Cause.** The noise's key depended on whether the config held any wait for an operator, which can change between two attempts to publish. Each attempt stores its file.

**Fix.** It depends only on whether the round's number is being used again, which is fixed before the round can close.

**Test.** `test_every_attempt_to_publish_puts_the_same_noise_on_the_scores` in `tests/simulation/test_privacy.py`.

**Cost.** None.

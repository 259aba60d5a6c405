# A rescue asked for a seal key that had been replaced

**Found by** a model testing the operator's tools.

**How it showed.** The surviving disk had missed `replace-seal-key`. No aggregator could join, `resume` failed, and the advice was to copy a key that they all had.

**Cause.** The rescue kept the old key's fingerprint.

**Fix.** It deletes the fingerprint with the open round, which alone depends on the key. The first aggregator to join sets it, as after a restore.

**Test.** `test_a_rescue_takes_the_seal_key_that_the_aggregators_have` in `tests/operator/test_rescue.py`.

**Cost.** If that aggregator has a wrong key, it takes `replace-seal-key` to let the others in.

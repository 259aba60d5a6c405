# A rescue dropped the versions of a named node that paused

- **Found by** the seeded histories of `tests/operator/test_recovery_histories.py`, in their first run.
- **How it showed.** The only node was named to `declare-lost`, and failed to answer one question. The rescue ended well, with whole versions unlisted.
- **Cause.** The silence of a named node counted as absence, even beside its own other answers, and even if no node had answered at all.
- **Fix.** The rescue asks again in both cases.
- **Test.** `test_an_older_ledger_loses_no_version_and_is_as_strict_as_the_manifests`.
- **Cost.** None.

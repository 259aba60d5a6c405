# Release 0.5.0 opened newer data, and stripped it

**Found by.** A model comparing what the two releases store.

**How it showed.** A cluster of 0.6.0 had declared spending of ρ = 0.157. After 0.5.0 had started on it and paused it, or had restored its backup, the settings had neither `declared_rho` nor `bound_keys`. The node's folder lost `is_refilling`, `left_urls` and `may_vote`. A key holder deleted the key that an open round needed. None gave an error.

**Cause.** Records had only gained fields, so no format had been raised. But a release writes back only the fields that it knows.

**Fix.** The ledger has format 6. A backup, a node's folder and a holder's file have format 2. See [all that is new](../formats-of-0.6.0.md).

**Test.** `test_the_last_release_refuses_what_this_one_stores`, in `tests/test_upgrade.py`.

**Cost.** A private round without masks that is already sealed at the upgrade publishes no scores, as in earlier upgrades. Commands of 0.5.0 that read the open round from the ledger no longer work.

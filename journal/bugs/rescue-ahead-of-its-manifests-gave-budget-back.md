# A rescue whose ledger was ahead of its manifests gave budget back

**Found by.** A model testing rescues and restores on real processes.

**How it showed.** The one node left had had a full disk for some rounds, so its ledger knew version 16 and its manifests ended at 3. The budget had been raised in between. `resume` asked whether the settings had changed after 16, and on the true answer epsilon went from 8.009 to 3.25.

**Cause.** The account comes from the newest manifest, and the rounds after it were priced under the ledger's settings. Those were taken to hold from that manifest on. We had thought only of a ledger that is behind the manifests.

**Fix.** If the ledger is ahead of the manifests, `resume` needs `--spent`. Its advice asks about settings since the earlier of the two versions.

**Test.** `tests/simulation/test_backups.py`: `test_a_ledger_that_is_ahead_of_the_manifests_does_not_price_the_rounds_between`.

**Cost.** Such a rescue needs the operator's figure even if the settings never changed.

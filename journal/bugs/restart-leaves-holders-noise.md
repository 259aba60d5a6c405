# A restart leaves the holders' noise (open)

**Found by.** A model testing the fixes to budgets and recovery.

**How it shows.** After `pause`, `end-round` and a restart of the aggregator, the weights held 2.3 draws of noise, against 1.1 with no restart, in 2 runs of 2.

**Cause.** `Holders.void` keeps the empty plan's certificate only in memory, and holders get it only with the next request for noise.

**How bad.** It costs accuracy, and no privacy.

**Fix.** None yet. Untried: send the certificate at once.

**Test.** `tests/known_issues/scripts/privacy/restart_leaves_holders_noise.py`, an expected failure.

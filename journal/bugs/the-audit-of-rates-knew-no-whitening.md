# The audit's drill of rates knew nothing of whitening

**Found by.** A model that ran the drill `learning` to check a change of the policy.

**How it showed.** From version 3 on, the drill reported over 3,000 wrong agreements and rates.

**Cause.** The drill rebuilds each layer's trace from its steps, and still took every step for Muon's. Blocks have been whitened since 0.7.0.

**Fix.** It takes `whitening`, `shrinking` and `rising` from the manifest, and keeps the recent momentum apart, as the formulas say. The same record then passes, and all six planted corruptions are noticed.

**Test.** `python -m tests.audit.run --variants learning`.

**Cost.** None.

# A kept version lost its point on the curve

**Found by.** A model that checked a record of clients' requests, and a model testing keys and privacy.

**How it showed.** A release, a pin or a thinned version kept its weights and had no scores, so `status` had no base line.

**Cause.** Version N is scored by the round that trains from it, so its point is in the files of N+1. Retention and `backup --versions` let those go with N+1's weights and receipts.

**Fix.** One rule, `scored.listed`, says which entries stay, for retention, backups and rescues. N+1 stays listed, with its manifest and scores alone, while N has weights or receipts.

**Test.** `test_a_verdict_and_a_point_outlast_other_comparisons_retention_and_a_restore` in `tests/operator/test_scores.py`.

**Cost.** One more entry, manifest and scores file for each version that is kept apart.

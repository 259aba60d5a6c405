# A restore needed every key holder

**Found by** a model that recorded requests under faults.

**How it showed.** With one holder of nine down, a restored cluster never opened a masked round.

**Cause.** A silent holder keeps its seat by its offer in the last terms, and no backup had those.

**Fix.** A backup has the last terms, and a restore writes them back with no makers' keys. A backup of 0.7.0, or one from before the first masked round, still has none.

**Test.** `test_a_restored_cluster_opens_masked_rounds_beside_a_holder_that_is_down` in `tests/operator/test_masks.py`.

**Cost.** A masked model's index grows by its terms.

# A masked round resizes its updates (open)

**Found by.** A model testing the new masks.

**How it shows.** Under `mean` with no clip, half of the phones' deltas were 100 times shorter than the rest. Versions 1 to 3 were each 0.70 from the true mean, against 0.02 without masks.

**Cause.** Every phone [masks its delta at one length](../masks-one-length.md), so that none can be made quiet.

**How bad.** The step is not the mean of the deltas. The manual states the arithmetic, and no setting is refused for it.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/masked_sums/first_masked_round_resizes_updates.py`, an expected failure.

**Cost.** None, since it is open.

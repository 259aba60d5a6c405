# Equal deltas in another order were a conflict

**Found by.** A model following up leads.

**How it showed.** `submit` was repeated with an equal dict in another order, and raised the final `conflict` for an update that was counted.

**Cause.** `encode_update` wrote layers and scores in the order of its mappings.

**Fix.** It sorts both. It also names a layer that the layout lacks, or a delta of the wrong length, as a `LayerfoldError`.

**Test.** The first two tests in `tests/client/test_bodies.py`.

**Cost.** None.

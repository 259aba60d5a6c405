# The upgrade took a maker's rollback

**Found by.** A model testing [the fix of a maker's rollback](a-makers-rollback-shipped-a-skipped-release.md).

**How it showed.** A maker that had held and followed under 0.5.0 had nothing to roll back to. No release had this.

**Cause.** Old records do not say when a release was replaced, so all were taken to have been kept out.

**Fix.** For those, the dates in the two histories decide.

**Cost.** None. Such a maker must still name a version from before it followed, since 0.5.0 kept none.

**Test.** `test_a_channel_from_before_it_kept_its_past_goes_by_the_dates`, in `tests/operator/test_shipping_history.py`.

# Makers that had left held back the lower blocks

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** Sixty rounds after two makers of cheap phones left, the lower blocks had 0.015 of the top block's rate.

**Cause.** A maker's share was the ratio of two counts that decay alike, so its vote never faded. Absent makers also kept their votes on the usual norm and examples, which held the clip to an old recipe.

**Fix.** A vote on reach loses a tenth with each missed round. After seven, a maker has no vote on norms or examples. The same case now has 0.95 of the top block's rate.

**Cost.** Not measured apart from [the paired runs](../measured-units.md#cost).

**Test.** `test_makers_that_have_left_hold_no_block_back`, in `tests/learning/test_changes.py`. The next test there has the clip.

# The copy of a lost model had its masks off

**Found by** a model testing backup, restore and rescue.

**How it showed.** A masked model at version 0 was lost in a rescue. The `init --from` that the rescue advised took updates in the clear, and said nothing.

**Cause.** A manifest with no round was taken for one without masks.

**Fix.** `init --from` of a lost model refuses until it is told of masks, if holders have seats and the remains do not show masks.

**Test.** `test_masks_come_back_with_their_smallest_bucket_or_are_asked_about` in `tests/operator/test_coming_back.py`.

**Cost.** Not measured.

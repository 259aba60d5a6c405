# A rescue guessed the masks' settings

**Found by** a model testing backup, restore and rescue.

**How it showed.** Masks had `least_phones = 14`. After a rescue `resume` asked nothing, and buckets of 10 were opened.

**Cause.** A masked manifest switched on the default settings, and that silenced the question in `resume`.

**Fix.** A masked round's record states `least_phones`. For an older one nothing is guessed, and `resume` asks.

**Test.** `test_masks_come_back_with_their_smallest_bucket_or_are_asked_about` in `tests/operator/test_coming_back.py`.

**Cost.** Not measured.

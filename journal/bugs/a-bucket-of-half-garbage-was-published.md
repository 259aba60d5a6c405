# A bucket that was half garbage was published

**Found by.** A model following up other testers' leads.

**How it showed.** One saved body of 19 had zeros for half a layer. It got a receipt, and the step had a cosine of 0.05 with the phones' mean.

**Cause.** Any bytes pass for codes, and only the first tile and the whole were tested, by their variance.

**Fix.** Each layer's codes have a checksum, so that body is refused and the other 18 are applied. Garbage with a true checksum reaches values that no honest sum can, and its bucket is dropped.

**Test.** `tests/masks/test_rules.py::test_a_server_refuses_all_that_it_can_tell` and `tests/masks/test_opening.py::test_a_sum_with_one_group_of_garbage_is_not_applied`.

**Cost.** One more hash of each body, and two passes over each opened bucket.

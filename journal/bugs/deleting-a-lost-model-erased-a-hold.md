# Deleting a lost model erased a newer hold on its name

**Found by** a model testing backup, restore and rescue.

**How it showed.** A maker held the second model called `de`. Both were deleted, the lost one last, and the third shipped that maker the operator's release.

**Cause.** A deletion wrote the model's holds under its name, and a lost model's records are old.

**Fix.** Deleting a lost model leaves the holds alone. The rescue has noted its own already.

**Test.** `test_a_model_that_was_being_added_gets_a_new_id_and_its_remains_take_no_hold_along` in `tests/operator/test_coming_back.py`.

**Cost.** Not measured.

# One `resume` after a restore started models that had stood still

**Found by** a model testing backup, restore and rescue.

**How it showed.** A model that waited for a choice of privacy trained with none, on the `--without-privacy` that the first model needed. One that was paused to save its budget started too.

**Cause.** The loss overwrote both reasons to wait.

**Fix.** The loss notes why the model stood still. A word that names no model leaves it so, and says that.

**Test.** `test_a_word_for_all_starts_no_model_that_stood_still` in `tests/operator/test_coming_back.py`.

**Cost.** Not measured.

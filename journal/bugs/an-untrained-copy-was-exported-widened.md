# An untrained copy was exported as float32

**Found by.** A model testing the operator's commands.

**How it showed.** After `init --from NAME:0`, a bfloat16 model came back from `export` as float32, with equal values.

**Cause.** A copy's files are all named for version 0, so every copy was taken to be trained.

**Fix.** Version 0 of a copy is untrained if it is of version 0 of a model that is no copy itself.

**Cost.** None. An untrained copy of a copy is still widened.

**Test.** `test_a_copy_is_untrained_only_if_its_source_was`, in `tests/models/test_export.py`.

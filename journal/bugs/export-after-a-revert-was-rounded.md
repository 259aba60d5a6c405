# An export after a revert rounded the training away

**Found by.** A model testing learning and exports.

**How it showed.** A bfloat16 model was trained, reverted to a trained version and exported. The export was bfloat16, off by 48% of all that had been learned, and said nothing of it.

**Cause.** `export` took `steps == 0` to mean untrained, and a revert sets `steps` to 0 so that the optimiser starts afresh.

**Fix.** A layer is trained if the file that it ships was not made by version 0. A file's name says which version made it, and a revert keeps the names. Versions that are already stored now export exactly too.

**Test.** `test_a_reverted_version_is_exported_as_exactly_as_the_one_it_went_back_to`, in `tests/models/test_export.py`.

**Cost.** None.

**Tries and wrong guesses.** Asking whether the values survive 16 bits was considered. It cannot tell untrained float32 weights under a 16-bit config, which must come back unchanged, from trained ones.

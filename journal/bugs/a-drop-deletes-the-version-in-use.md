# Dropping older releases can delete the one in use

**Found by.** A model testing the fixes to phones and budgets.

**How it showed.** Version 1 was released in float32 and then in 8 bits. An app that had fetched both, and used the first, named version 1 and lost its files.

**Cause.** The call names a version, which two releases can share.

**Fix.** A fetch gives a `files_id`, a hash of its files' names, and the call takes that. No release had the call yet. A drop also gave a `next_turn_s` of 900, the default for a call that could not begin, and now gives 0.

| Also weighed | Why not |
|---|---|
| The release's number | An app can fetch one release in two precisions, and the number would have to be saved. |
| Delete nothing if both have the version | A phone with room for two would never get another release. |

**Test.** `tests/phone/test_saved_state.py::test_a_drop_tells_two_precisions_of_one_version_apart`, in C and through Java.

**Cost.** `lf_result` gains a field at its end.

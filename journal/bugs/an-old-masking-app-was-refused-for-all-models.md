# An app with old masks was refused for all its models

**Found by.** A model testing [the new terms](../masks-one-length.md), which caused it.

**How it showed.** An app of 0.5.0 offered a masked model and a paused plain one, and got a final `forbidden` 200 times of 200.

**Cause.** The choice among models passed over masked ones only for apps with no masks at all.

**Fix.** One rule of the scheme serves that choice and the refusal.

**Test.** `tests/simulation/test_masked.py::test_an_app_of_the_last_release_is_told_why_it_is_turned_away`.

**Cost.** None.

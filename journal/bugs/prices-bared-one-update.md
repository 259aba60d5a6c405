# Prices bared one masked update

**Found by.** A model testing the secrecy of masks.

**How it showed.** One phone was told that a layer was cheap, and the others that it was dear. Their sum had a cosine of 0.93 with that one.

**Cause.** Gradient importance multiplies a delta by a ratio of chances, from 1/9 to 9, and prices set that ratio.

**Fix.** Neither client applies it in a masked round, so it does not reach the norm in the figures either.

**Test.** `tests/masks/test_binding.py::test_each_field_of_an_invitation_is_held_to_the_terms_or_changes_nothing[prices]`.

**Cost.** Importance's bias is no longer undone under masks. [The long runs](../masks-one-length.md#what-it-costs) include that.

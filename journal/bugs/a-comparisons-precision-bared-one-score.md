# A comparison's precision bared one score

**Found by.** A model testing the secrecy of masks.

**How it showed.** Two models were the same in bfloat16. Nine phones were told that precision, and the sum was the tenth's own difference.

**Cause.** The terms named the two manifests, and not the precision.

**Fix.** They name it, and both clients take it from there.

**Test.** `tests/masks/test_binding.py::test_each_field_of_an_invitation_is_held_to_the_terms_or_changes_nothing[compare]`, and `tests/phone/test_masks.py`.

**Cost.** None.

# Device classes let two phones bare a third

**Found by.** A model testing the secrecy of masks.

**How it showed.** The terms made one class weigh 4,096 times another. With two phones of its own in the target's class, the operator read it at a cosine of 1.0. It could also write that class into the target's ticket.

**Cause.** Phones of any weight counted toward a bucket's ten.

**Fix.** [Every phone sends one length](../masks-one-length.md), which follows from the bits and the largest bucket. A phone applies no weight, and its envelope has no class.

**Test.** `tests/masks/test_binding.py::test_each_field_of_an_invitation_is_held_to_the_terms_or_changes_nothing[ticket]`.

**Cost.** That of [the new terms](../masks-one-length.md#what-it-costs).

# Under masks, no phone compared 8 bits with float32

**Found by.** A model checking a record of clients' requests against the promises.

**How it showed.** None of 75 phones compared an 8-bit trial with the release. The verdict was `unclear`, and a version 0.4 nats worse went to 90% of phones unasked.

**Cause.** Two fixes of this release met. Invitations name a stand-in for the float32 side, and phones obey only the terms, which named the original.

**Fix.** The terms take the comparison from the function that invitations use.

**Test.** `test_a_comparison_that_phones_made_is_never_said_to_have_had_too_few` in `tests/simulation/test_masked.py`.

**Cost.** None.

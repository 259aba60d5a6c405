# A stopped comparison cost the update

**Found by.** A model testing the phones.

**How it showed.** Jobs were stopped after 8 s, and the CDN lacked a comparison's files. All eight trained again, waited again, and sent nothing.

**Cause.** Nothing noted that a comparison had been begun.

**Fix.** That is saved first, and a turn that goes on skips it. A private turn notes it before it reads text, so the skip tells nothing more.

**Test.** `tests/phone/test_saved_state.py::test_a_turn_that_was_stopped_in_a_comparison_goes_on_without_it`.

**Cost.** One more save. A private turn that is cut short in its training sends blank scores for the comparison.

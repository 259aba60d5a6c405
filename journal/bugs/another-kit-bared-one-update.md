# A new kit in mid-round bared one update

**Found by.** A model testing the secrecy of masks.

**How it showed.** One phone trained with the true kit, and nine with one whose head was zeros. The step had a cosine of 1.0 with the first.

**Cause.** The terms did not name the kit.

**Fix.** They do, and the library refuses any other. A new kit waits for the next round, and ends an empty one. Phones with a kit share no bucket with those without.

**Test.** `tests/simulation/test_masked.py::test_a_new_kit_waits_for_the_next_round_and_ends_an_empty_one` and `test_phones_with_a_kit_and_without_never_share_a_bucket`, and `tests/phone/test_masks.py`.

**Cost.** A maker with both kinds of app needs ten phones of each on a layer.

# A rescue chose between two manifests by a set's order

**Found by.** The suite. A test of a repeated rescue failed now and then.

**How it showed.** A close that is done twice can leave two manifests of one number. A rescue that was run again could take the other as the one with the highest account.

**Cause.** `dearest` takes the first of equals, and they came from a set, whose order depends on the process's hash seed.

**Fix.** They are sorted by name (dc08e4a).

**Test.** `test_a_rescue_that_is_tried_again_does_not_take_up_its_own_new_number` in `tests/operator/test_forgotten.py`.

**Cost.** None.

**Tries and wrong guesses.** Without the fix that test failed on only 1 of 72 hash seeds, since both of its tries ran in one process. Its disks now list their manifests in the opposite order each time, and it failed on all of six seeds.

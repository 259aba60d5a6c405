# A release that did not fit ended a phone's training

**Found by.** A model testing the phones on small disks.

**How it showed.** With room for one release and its turns, a phone's every turn was `DISK` from the second release on.

**Cause.** The start of a cut release was kept for good, even when it filled the disk.

**Fix.** A release or a turn that ends on a full disk gives that start up. A release that plainly cannot fit, even in place of the files for training, is refused before any layer is fetched.

**Test.** `tests/phone/test_saved_state.py::test_a_release_that_does_not_fit_leaves_its_room_to_turns`.

**Cost.** A disk that was full only for a moment costs the bytes fetched so far.

# A turn deleted the release that the app was using

**Found by.** A model testing the phone library.

**How it showed.** After its notes were damaged, the library's next turn deleted the release's files. A turn also deleted a release whose download had been cut, and the manual's job takes a turn before each fetch.

**Cause.** A download deletes whatever the notes do not list, and they listed a release only once it was whole.

**Fix.** The notes list a release before its download. Files that are found without notes are all taken for the release.

**Test.** `tests/phone/test_interruptions.py::test_a_turn_spares_a_cut_release_and_one_whose_notes_were_damaged`.

**Cost.** After such damage one stale version stays until two more releases have come. A folder for releases alone would have held the frozen weights twice.

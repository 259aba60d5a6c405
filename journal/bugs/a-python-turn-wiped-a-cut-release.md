# A Python app's turn wiped its cut download of a release

**Found by.** A model testing the phones.

**How it showed.** After a cut at 6.5 of 8.2 MB and one turn, the release took 7.8 MB more.

**Cause.** The cache deleted every other version's files.

**Fix.** The cache lists the files of a download until it is whole, once for turns and once for anything else, and each spares the other's.

**Test.** `tests/client/test_models.py::test_a_turn_spares_a_cut_release_and_no_finished_one`.

**Cost.** One small file a download, and room for the cut release.

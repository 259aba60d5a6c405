# A killed app left whole files in its cache

**Found by.** A model testing the clients.

**How it showed.** Three kills left three folders, of 12 to 15 MB together, which later versions did not remove. By the code, a rollback needed room for two versions, and a comparison deleted the files to train from.

**Cause.** Files were written through a scratch folder. `make_room` deleted only the files of older versions.

**Fix.** Nothing in the cache is trusted before it is hashed, so files are written in place, and a cut one is a start to resume from. `make_room` deletes every file that the version does not name, and the old drafts. A comparison reads the cache and writes only its manifests, of which four are kept.

**Test.** `test_the_cache_holds_one_version_after_a_rollback`, `test_a_comparison_leaves_the_bases_files_in_the_cache` in `tests/client/test_transfers.py`.

**Cost.** Downloading an older release now pushes out a newer base.

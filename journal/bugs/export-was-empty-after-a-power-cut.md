# An export was empty after a power cut

**Found by.** Two models, apart, testing the operator's tools.

**How it showed.** Power was cut 8 s after `export` had exited 0, on ext4. The folder was there, and its files had 0 bytes.

**Cause.** The draft was renamed with nothing synced. ext4 commits a rename within 5 s, and the data later. An error at write-back was never seen either.

**Fix.** Every file goes through `files.write`, which syncs it and its folder. The parent is synced after the draft has its name.

**Test.** `test_an_export_is_on_the_disk_before_it_has_its_name_and_its_name_before_it_ends`, in `tests/models/test_export.py`.

**Cost.** `export` waits for the disk.

# A power cut emptied a fetched release

**Found by.** A model testing the clients.

**How it showed.** The phone library fetched a release, and the power went 8 s later. On ext4 with `noauto_da_alloc`, all nine files then had no bytes.

**Cause.** Downloads were never synced, since the library checks their hashes before it uses them. But a release's files are used by the app.

**Fix.** They and their folders are synced before the release is noted, and before an older one is deleted.

**Test.** `tests/phone/test_interruptions.py::test_a_release_is_on_the_disk_before_the_app_has_it`.

**Cost.** One sync for each file. The time was not measured.

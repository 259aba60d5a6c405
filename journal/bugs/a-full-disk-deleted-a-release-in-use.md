# A full disk deleted a release that the app might be using

**Found by.** A model reading `phone.h` against that of 0.5.0.

**How it showed.** With no room for a third release, the library deleted the first before the third had come.

**Cause.** [An earlier fix](a-full-disk-stopped-releases-and-uploads.md) chose the manual's "two releases" over the header's promise, and narrowed that.

**Fix.** The call is `DISK`, says why, and deletes no release. The app can say that it is done with the older one, by `lf_drop_releases_before`, and the manual's app does. That names the version in use, so it deletes nothing if another process has fetched a newer one meanwhile.
The library cannot find out by itself: an app may hold only the paths, and open them later.

**Test.** `tests/phone/test_saved_state.py::test_a_full_disk_costs_the_earlier_release_only_once_the_app_drops_it`.

**Cost.** An app that never makes that call needs room for three releases, as with 0.5.0.

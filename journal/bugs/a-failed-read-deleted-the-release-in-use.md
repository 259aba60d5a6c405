# A failed read deleted a file of the release in use

**Found by.** A model testing the phones.

**How it showed.** One `open` gave EMFILE while the CDN was down, and the release's frozen weights were gone.

**Cause.** `Folder::is_whole` took any failure for damage, and a download first deletes what is damaged.

**Fix.** A file that cannot be read is fetched under another name, and replaced once the copy is whole. Ending the call as `DISK` instead would have left a file with a bad block there for good.

**Test.** `tests/phone/test_saved_state.py::test_a_release_that_cannot_be_read_stays_until_a_new_copy_is_whole`.

**Cost.** A failure that would have passed still costs that file's download, and room for it twice.

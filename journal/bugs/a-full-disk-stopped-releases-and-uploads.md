# A full disk stopped releases and uploads

**Found by.** A model testing the phones.

**How it showed.** With room for 2.7 releases, the third and all later ones were `disk`. On a full disk a whole saved update was never sent.

**Cause.** The release before the last was kept until the next was whole. An upload had to write the notes first, though only to name its stage.

**Fix.** When the disk is full, the library gives up the versions and kits that no turn needs, and then, for a release, that model's release before the last. An upload goes on if a save fails once its digest is on the disk. Notes that have not changed are not written. The first version gave up the earlier release even when a rollback asked for it, as a model testing the fix showed. That call is now `DISK` with nothing deleted, since the new number must be saved.

**Test.** `tests/phone/test_saved_state.py::test_a_saved_update_is_sent_from_a_full_disk`.

**Cost.** `phone.h` promised files until two other releases had come, and the manual room for two. On a full disk both cannot hold, and giving up the header's [was undone](a-full-disk-deleted-a-release-in-use.md). What was given up is fetched again.

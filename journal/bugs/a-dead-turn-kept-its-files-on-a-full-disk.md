# A dead turn kept its files on a full disk

**Found by** a model testing the clients.

**How it showed.** An app was killed while it trained, the round ended, and the disk filled. Every call ended as `DISK`, so a rollback could not reach the phone.

**Cause.** The files of a turn that has yet to train are spared. Only a look-up could end that turn, and the notes had to be written first.

**Fix.** The look-up needs no write. A turn that ends and cannot save its notes gives up the training files and saves again. A release that lacks room asks about such turns itself.

**Test.** `test_a_full_disk_gets_back_the_files_of_a_turn_whose_round_is_over` in `tests/phone/test_saved_state.py`.

**Cost.** One look-up for each unfinished turn, when a release finds the disk full.

**What did not work.** Never sparing those files would be less code, and was not built. A private turn would then fetch again after it had read text.

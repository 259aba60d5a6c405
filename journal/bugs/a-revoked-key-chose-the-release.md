# A revoked key chose its maker's release

**How it showed.** A model testing the meeting of rescues and channels rotated a maker's key, and rescued the ledger from a disk of before that. The old key's `channel approve 0` was accepted.
That maker's phones still got version 0 after the key was revoked again and version 1 was released.

**Cause.** Until `resume`, a rescued ledger refuses makers' tokens, since it may have forgotten a revocation. That check listed two roles by name, and the channel had added a third.

**Fix.** It uses the one list of the roles that a maker's key signs.

**Test.** `test_a_rescued_ledger_takes_no_makers_token_on_its_word`, for each role in that list.

The same tester found that restoring an older backup dropped a hold that the folder's newest one showed. Holds now come from the newest too, as the budget does.

**Cost.** It was not recorded.

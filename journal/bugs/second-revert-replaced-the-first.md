# A second revert replaced the first, and both reported success

**Found by.** A model testing backup and recovery.

**How it showed.** Two `revert` commands in one round both exited with 0. One printed that version 4 had the weights of version 1, and it had those of version 2.

**Cause.** The route overwrote a pending revert, and the command waited only for the version's number.

**Fix.** A revert to another version is refused while one is pending. The command reads the new manifest's `reverted_to`, so it also notices a round that a rescue dropped.

**Test.** `test_a_second_revert_does_not_replace_one_that_is_pending` in `tests/operator/test_once.py`.

**Cost.** None.

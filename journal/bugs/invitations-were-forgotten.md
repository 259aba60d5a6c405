# Invitations were forgotten when every aggregator went

**Found by.** A reading of admission after a restart.

**How it showed.** After a restart of a cluster's only aggregator, the round invited its phones a second time.

**Cause.** A small cluster wrote invitations to the digest only after their process had gone, which takes a leader that saw its last beat.

**Fix.** A small cluster's leader writes the digest whenever there are new invitations.

**Test.** `tests/simulation/test_capacity.py`: `test_invitations_are_remembered_when_the_only_aggregator_is_restarted`.

**Cost.** One more key in the leader's beats while a round invites. The last second's invitations can still be forgotten.

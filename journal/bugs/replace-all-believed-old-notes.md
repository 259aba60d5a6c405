# `keys replace-all` could not always be run again

**Found by.** A model testing keys and privacy, a model that followed its leads, and a model testing the operator's tools.

**How it showed.** Killed while it deleted its notes, the next run stored the fingerprint of a third seal key and deleted that key. Killed between a host's key and its certificate, the next run refused. After a run that was given up and finished by hand, the run for the next leak said that every key was new and replaced only the signing keys. And it refused a folder behind a symbolic link.

**Cause.** Its notes were empty files, believed at any age and deleted in any order, and a missing seal key was made again. `issue` wanted a certificate's key before it looked at the issuer. One of two compared paths was not resolved.

**Fix.** The first note records the round, the revision of the secrets and the old authority. An earlier run counts only if it had replaced that authority, and the cluster is still paused where it left it. Otherwise every key is replaced again. That note is deleted first, and only the first step makes a seal key.

**Test.** `tests/trust/test_leak.py`, and `test_a_new_authority_that_was_cut_short_can_be_finished` in `tests/trust/test_certs.py`.

**Cost.** A run that is killed between its last write and deleting its notes is done again whole, with another copy to the hosts.

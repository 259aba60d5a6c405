# `certs` gave a folder of release 0.1.0 no seal key

**Found by.** A model testing upgrades.

**How it showed.** After the changelog's steps from 0.1.0, no aggregator off loopback could start: it had neither `seal.key` nor the setting.

**Cause.** It came with the fix that stopped `certs` from making a second seal key. That took any existing `aggregator.toml` as proof that the cluster had one, and wrote `seal_key` only into new files. 0.1.0 had such files and no key.

**Fix.** Only a file that names a seal key is such proof, or one in a folder that this release has written, and one that names none gets the setting.

**Test.** `test_a_folder_of_release_0_1_0_gets_a_seal_key_and_one_that_lost_its_key_gets_no_other` in `tests/trust/test_certs.py`.

**Cost.** None.

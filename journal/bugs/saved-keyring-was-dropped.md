# A false label made a phone forget its keyring

**Found by.** A model testing the clients.

**How it showed.** A proxy changed `keyring.root_key` in one answer. After a restart the phone took an older keyring, and believed a replaced key.

**Cause.** Nothing signs that field. The client saved it as it came, and at its next start ignored a keyring whose label was not the app's root.

**Fix.** A saved keyring is the root's if the root's signature holds, which also recovers one that an earlier release saved with a false label. The client saves its own root as the label. The Java phone never read the label, and the servers read only the one that they stored.

**Test.** `test_a_keyring_with_a_false_label_is_kept_over_a_restart` in `tests/client/test_answers.py`.

**Cost.** None.

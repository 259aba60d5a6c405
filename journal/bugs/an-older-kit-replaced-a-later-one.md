# An older `kit` command replaced a later one's kit

**Found by.** A model trying to break the order of commands.

**How it showed.** One request of `kit --from` was held for 0.8 s, while a second `kit` was confirmed. The older then exited with 0, and invitations named its kit.

**Cause.** It writes straight to the ledger, guarded only by what it had read just before.

**Fix.** Each stored kit has a random stamp. The command reads that first, and stores nothing if it has changed. The kit's name would not have done, since a later command may confirm the kit that is in force. The config's revision would have let any change of settings spoil a long export.

**Test.** `test_a_kit_that_a_later_command_has_overtaken_is_not_stored` in `tests/operator/test_kits.py`.

**Cost.** One optional field in the ledger, and one more read.

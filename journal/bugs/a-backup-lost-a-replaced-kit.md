# A backup had no kit, if the kit was replaced meanwhile

**Found by** a model reading `backup`.

**How it showed.** The backup succeeded without a word, and its index named no kit.

**Cause.** It read the config, and the nodes swept that kit before it was copied. A missing kit was simply left out.

**Fix.** It reads the ledger again, as it does for a version that retention overtakes. If the same kit is still named, it is lost, and `backup` warns.

**Test.** `test_a_backup_takes_the_kit_that_replaces_the_one_it_was_about_to_copy` in `tests/operator/test_kits.py`.

**Cost.** One more pass while a kit is lost.

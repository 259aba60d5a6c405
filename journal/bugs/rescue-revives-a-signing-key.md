# A rescued cluster signed with a key that had been replaced

**Found by** a model trying to break the new rescue.

**How it showed.** The survivor had missed `keys replace`. After the manual's steps, phones that had saved the newer keyring refused everything.

**Cause.** The ledger's secrets went back, and only the restore's steps said to replace them.

**Fix.** `resume` refuses until `keys replace` if a later version's marker was signed with another key. Where no disk shows that, nothing can know, so the command and the manual's steps name `keys replace` as a restore's do.

**Test.** `test_a_rescue_trusts_its_own_operator_and_no_key_that_the_disks_show_replaced` in `tests/simulation/test_backups.py`.

**Cost.** One more step, which needs the root key.

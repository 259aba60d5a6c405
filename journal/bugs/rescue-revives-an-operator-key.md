# A rescue brought back a withdrawn operator key

**Found by** a model trying to break the new rescue.

**How it showed.** The survivor had missed `keys adopt`. The withdrawn key shipped a release before `resume`, and the current one was refused.

**Cause.** The rescue stopped believing makers' keys, and kept the old disk's operators.

**Fix.** The operator key is the one in the settings of whoever runs `declare-lost`, as after a restore.

**Test.** `test_a_rescue_trusts_its_own_operator_and_no_key_that_the_disks_show_replaced` in `tests/simulation/test_backups.py`.

**Cost.** `declare-lost` needs the operator's key file.

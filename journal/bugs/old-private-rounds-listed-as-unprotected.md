# Private rounds of release 0.2.0 were listed as unprotected

**Found by.** A model that followed the other testers' leads.

**How it showed.** Release 0.2.0 ran private rounds, a plain one and private ones again. After the upgrade, `status` and every manifest listed the first private rounds as having had no privacy.

**Cause.** That release kept no list, only the start of its last private run, so everything before that was listed.

**Fix.** The first close after the upgrade reads the old manifests and takes off the list each period that one of them shows to be unbroken, or else that one round. The account never falls, and a private round after a plain one always costs something, so a bisection skips the plain rounds. A run whose manifests retention has all deleted stays listed, since nothing is left that could prove it.

**What did not work.** The first fix believed `private_since`. A restore by 0.2.0 kept that across the numbers that it skipped, so a lost round without privacy was taken off the list. A model testing the fix found it.

**Test.** `tests/privacy/test_old_runs.py`, and `test_the_first_close_after_an_upgrade_takes_old_private_rounds_off_the_unprotected_list` in `tests/simulation/test_privacy.py`.

**Cost.** One close reads every version's entry and a few manifests for each period: under 60 for two in 15,000 versions, and about 2,000 at most. Only a cluster that has had both kinds of round does so.

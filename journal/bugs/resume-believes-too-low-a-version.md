# `resume` believed a last version that the disks contradicted

**Found by** a model reading the code, and shown on real processes by another.

**How it showed.** With version 2 in the ledger and 4 published, `--last-version 1` was taken and version 3 was published twice. With the manifests of versions 3 to 6 on the disks, `--last-version 2` lowered ε from 4.08 to 2.79.

**Cause.** Numbers skipped only if the operator named a higher one. The rescue used the manifests that it saw for the new number, and then forgot their accounts.

**Fix.** A rescue always skips, and takes the highest account of any manifest that it can read. A number below the ledger's own is refused. One below what the disks show is raised to that.

**Test.** `test_a_rescue_skips_the_numbers_of_lost_versions_whatever_the_clock` in `tests/operator/test_rescue.py`, `test_too_low_a_last_version_repeats_no_number_noise_or_blinding` in `tests/operator/test_private.py`, and the seeded series in `tests/simulation/test_recovery.py`.

**Cost.** The round that was open is always dropped, even when the surviving disk was up to date, since nothing can show that it was. Its known receipts are listed as unhonoured.

**Tries and wrong guesses.** Refusing every number below the highest manifest would refuse a true answer: a manifest is stored before it is published.

# `status` said that apps could not use a public certificate

**Found by.** A model following the manual as a new operator.

**How it showed.** It warned that apps cannot connect while two of two got receipts.

**Cause.** It checked the keyring's authorities, and apps trust their system's too.

**Fix.** There is no warning if the chain names an authority of the aggregator's own system. Adding "unless it is public" would have left a sound cluster with a warning, and so an alert, for good.

**Test.** `test_no_warning_says_that_apps_refuse_a_certificate_that_the_system_trusts` in `tests/trust/test_certs.py`.

**Cost.** None.

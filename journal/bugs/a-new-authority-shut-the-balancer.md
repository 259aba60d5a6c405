# After a new authority, nginx gave every phone 502

**Found by.** A model following the runbook's steps after a leak, behind the shipped balancer.

**How it showed.** `status` said "Waiting for phones", and no phone got through until nginx had the new `ca.crt` and was reloaded.

**Cause.** The balancer and the CDN check aggregators against their own copy of the authority. Neither `keys replace-all`, `certs --new-authority` nor the runbook named that copy.

**Fix.** All three give the step, and `replace-all` gives it both while it waits for the copies and at its end. No command can do it: `certs` does not know the balancer's host.

**Test.** `test_a_new_authority_replaces_every_tls_key_and_no_other` in `tests/trust/test_certs.py`, and the first test of `tests/trust/test_leak.py`.

**Cost.** None.

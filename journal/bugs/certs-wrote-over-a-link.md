# `certs` wrote over a link to a certificate that only the host has

**Found by.** A model testing the fixes to `certs`, as a lead.

**How it showed.** `phones.crt` was a link to a path that exists on the aggregator, but not on the operator's machine. `certs` took it for missing, and signed its own in its place.

**Cause.** Whether a certificate is the operator's own was read from its issuer, and a file that could not be found was nobody's.

**Fix.** A link that leads nowhere is the operator's own too. The first fix missed `ca.crt`, which was written over, and `seal.key`, which made `certs` fail half-way. A model testing it found both.

**Test.** `test_a_link_to_a_certificate_that_only_the_host_has_is_kept` in `tests/trust/test_certs.py`.

**Cost.** None.

# `certs` called certificates from the future up to date

**Found by.** A model testing the operator's tools.

**How it showed.** After one run with the date a month ahead, a run with the right date changed nothing.

**Cause.** It looked only at the end of a certificate's life.

**Fix.** A certificate that is not valid yet is signed again, and an authority that is not valid now is refused with its dates.

**Test.** `test_certificates_that_are_not_valid_yet_are_signed_again` in `tests/trust/test_certs.py`.

**Cost.** None.

# `certs` did not say that holders need their new files

**Found by.** A model following the manual as a new operator.

**How it showed.** After `certs --new-authority` and all that it advised, a masked round stood still from the aggregator's next restart.

**Cause.** It spoke of a holder's folder only when that was new, and `install` reaches no holder.

**Fix.** It names each holder whose files changed, in a yearly renewal too.

**Test.** `test_certs_says_when_a_holder_needs_new_files` in `tests/trust/test_certs.py`.

**Cost.** None.

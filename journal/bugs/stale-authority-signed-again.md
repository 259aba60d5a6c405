# `certs` signed everything under a leaked authority again

- **Found by** a model reading the operator's tools. A test then showed it.
- **How it showed.** The authority is kept offline. After `keys replace-all`, an operator who brought back the old offline copy for a renewal got every folder signed by the leaked authority, with no word of it.
- **Cause.** `certs` took whatever was in `authority/` for the present one.
- **Fix.** It refuses an authority that was made before the one which the operator's folder trusts, unless it is told to make a new one.
- **Test.** `test_a_stale_copy_of_the_authority_signs_nothing`.
- **Cost.** None. The order is taken from the authorities' dates, so two that were made in one second are not told apart.

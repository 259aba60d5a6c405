# The account across models trusted the width of tokens

**Found by.** A model running other testers' leads, and one following the manual as a newcomer.

**How it showed.** Phones spent ε = 4 on a cluster's only model. A second was added, and they spent its 4 with tokens that named it alone. `status` said "at most epsilon 4.00", and the truth was 5.88.

**Cause.** The cluster noted the most names that any token had allowed, and added up only that many of the dearest models. It noted nothing while there was one model.
Noting from the start would have mended only that case: a phone that goes from one narrow token to another has the same 5.88, and no token shows it.

**Fix.** The figure is the sum of all models. The note, and the write to the ledger that an invitation could wait for, are gone.
A smaller figure would need a record of every phone's models for life, or the operator's word that fleets are apart, which the cluster could not check. Each model's own figure is still listed.

**Test.** `tests/operator/test_one_account.py::test_a_phone_may_have_had_tokens_for_every_model`.

**Cost.** Fleets that really are apart see a higher figure than any phone has spent. The overview's JSON loses `most_allowed`.

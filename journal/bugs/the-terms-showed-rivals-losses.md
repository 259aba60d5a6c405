# The terms showed every maker's loss

**Found by.** A model testing the secrecy of masks.

**How it showed.** Under a budget, a phone of one maker found another's last loss, 4.6001, in the terms.

**Cause.** Each maker's range of losses was centred on its last mean.

**Fix.** All makers have the range from 0 to 12 that a first round always had. A common centre would still tell one of two makers the other's loss. A salted hash for each maker would need a secret field in the invitation.

**Test.** `tests/simulation/test_noised.py::test_the_terms_do_not_follow_any_makers_loss`.

**Cost.** A maker's mean loss has up to twice the noise. Comparisons have as much as before.

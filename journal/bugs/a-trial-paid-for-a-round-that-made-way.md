# A private trial paid for an empty round that ended for a holder

**Found by** a model testing the holders' restarts on a local cluster.

**How it showed.** One holder was dead and two were told to stop. The open round had counted nobody, so it ended to let them go. Its version stated ε = 1.51 of 8, though it released nothing.

**Cause.** A round was [withheld](../useless-budgets.md#the-phones-counted) only if it had under the least number of phones. A cluster on loopback, or with `simulated_phones`, has no least number, so that tests can run tiny rounds. There every version moved the account. A cluster that real phones can reach did not pay.

**Fix.** A masked round that has no receipt, and that no operator ended, is withheld on any cluster. The holders certify that it opens nothing, so the next round takes back the noise of the one before it.
A trial's operator can still move the period on with `end-round`, which is how a handful of phones get their turns back.

**Test.** `tests/simulation/test_noised.py::test_an_empty_round_that_ends_so_that_holders_can_stop_costs_even_a_trial_nothing`.

**Cost.** None. A round of a fleet that is [out of turns](../useless-budgets.md#the-phones-counted) is still paid for, as it would have been at its deadline, since nothing else frees a phone.

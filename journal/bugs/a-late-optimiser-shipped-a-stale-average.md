# A late change of optimiser shipped a stale average

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** After 250 rounds of `mean` and 20 of Muon, phones scored 2.70 and the release had 3.67.

**Cause.** The average took its length from all of a layer's steps, so a new search was averaged over 27 steps from its first.

**Fix.** The average has a count of its own, the layer's `age`. It is never more than the steps of the optimiser's own search, and an average that was dropped begins short again.

**Cost.** One more number a layer in manifests where it differs from `steps`. An auditor must read it.

**Test.** `test_a_new_optimisers_search_is_not_averaged_by_the_steps_of_the_last`, in `tests/simulation/test_average.py`.

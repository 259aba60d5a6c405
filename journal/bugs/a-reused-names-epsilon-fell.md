# The epsilon shown under a name fell when the name was used again

**Found by** the random histories of accounts, under a new seed, in the last check of 0.7.0.

**How it showed.** A model was copied from a second, deleted, and made again from a third. The ρ under its name went from 0.398 to 0.389. The figure for all models stayed right.

**Cause.** The list of models remembered each deleted model's own rounds. It did not remember which other models' rounds had gone into its weights, so a namesake took over only the first part.

**Fix.** When a model leaves the list, `Models.spent` also gets each part that it had inherited, under the key `NAME.took:ID`. A namesake begins with those too. This release reads such a part as ID's, so rounds that models share still count once.
Release 0.7.0 reads the key as an earlier model of that name. So it keeps the part whenever it writes the list, and its own `init --name` hands it on.

**The first fix** was a new field, `Models.inherited`, which was written before `upgrade finish`. A model checking the upgrade found that any `init --name` by 0.7.0 erased it. Waiting for `upgrade finish` would forget the part for certain, refusing `models delete` until then leaves a rescue with no answer, and charging the part as the deleted model's own would count it twice for ever.

**Test.** `test_a_name_keeps_the_cost_of_the_weights_that_it_once_had` in `tests/operator/test_account_histories.py`, and the one after it.
`test_shared_rounds_count_once_and_no_budget_comes_back` had expected the lower figure, and now expects the whole.

**Cost.** A name that is used again has less budget left. What a model had inherited is not known if 0.7.0 deleted it.
Release 0.7.0 counts such a part twice in its figure for all models, and in a namesake that it copies from the same source. That errs only upward.

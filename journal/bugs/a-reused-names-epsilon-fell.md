# The epsilon shown under a name fell when the name was used again

**Found by** the random histories of accounts, under a new seed, in the last check of 0.7.0.

**How it showed.** A model was copied from a second, deleted, and made again from a third. The ρ under its name went from 0.398 to 0.389. The figure for all models stayed right.

**Cause.** The list of models remembered each deleted model's own rounds. It did not remember which other models' rounds had gone into its weights, so a namesake took over only the first part.

**Fix.** `Models.inherited` keeps those parts by name, and goes wherever `spent` goes: into backups, restores and rescues. A namesake begins with both. Rounds that it shares with its own source still count once.
The field is written before `upgrade finish` too. Release 0.7.0 reads past it, and at worst forgets it as it always did, while waiting would forget it for certain.

**Test.** `test_a_name_keeps_the_cost_of_the_weights_that_it_once_had` in `tests/operator/test_account_histories.py`.
`test_shared_rounds_count_once_and_no_budget_comes_back` had expected the lower figure, and now expects the whole.

**Cost.** A name that is used again has less budget left. What a model had inherited is not known if 0.7.0 deleted it.

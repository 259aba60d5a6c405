# A broken first model could neither train nor be deleted

- **Found by** the model that let the other models come back beside it.
- **How it showed.** After a restore or a rescue that left it no whole version, it stayed paused for good. Phones that name no model had nothing to train.
- **Cause.** The cluster's records are the first model's, so it cannot be deleted. And `adopt` needs a version to go on from.
- **Fix.** `init --from` under its name copies another model's version in, under a new number. It keeps its settings and all that is known of its account, and `resume` still asks about its lost rounds.
- **Test.** `test_a_first_model_with_no_manifest_holds_up_no_other` in `tests/operator/test_coming_back.py`.
- **Cost.** All its earlier numbers count as rounds without privacy.

# A first model with no whole version stopped every other model's rescue and backup

**Found by** a model testing backup, restore and rescue.

**How it showed.** One damaged manifest of an idle first model made `declare-lost` say to restore a backup. With that manifest gone, `backup` wrote nothing for a whole second model.

**Cause.** The first model's records stand for the cluster, so it could be neither lost nor left out.

**Fix.** It comes back as broken as it is: paused, with its round held. The others resume by name, and models can be added once any has resumed.

**Test.** `test_a_first_model_with_no_manifest_holds_up_no_other` in `tests/operator/test_coming_back.py`.

**Cost.** Such a first model can neither train nor be deleted, and commands that show it fail.

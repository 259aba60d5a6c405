# An export that came back counted twice

**Found by.** A model running other testers' leads.

**How it showed.** A model that had spent ε = 5.41 of 8 was exported, deleted and loaded under its name. It then stood at 8.00, and could not train.

**Cause.** An export carried one sum. `init` took it for the new model's own, and added what the name had spent.

**Fix.** An export also notes which models spent that sum. `init` counts a part once if the cluster lists that model's scope, which is random and so no other cluster's.
A first model has no scope, so its part still counts as the new model's own. That errs on the high side, and `init --from` counts it once.

**Test.** `tests/operator/test_one_account.py::test_an_export_that_comes_back_counts_once`.

**Cost.** A private model's export names the ids of the models that went into it.

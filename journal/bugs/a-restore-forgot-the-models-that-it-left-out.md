# A restore forgot the models that it left out

**Found by.** A model checking the promises of several models.

**How it showed.** The folder's newest backup knew the model `de`, and an older one was restored. Once `de` was added again, a maker that had held its channel got a release that it never approved.
Its account had fallen from ε = 4.00 to 1.89, and no command had named it.

**Cause.** A restore took what newer backups knew only from the folder of the same scope. Holds and spending go with a model's name, and nobody is asked about the lost rounds of a model that does not come back.

**Fix.** Each backup says what to remember of each model if it is not restored: its holds, its signing keys, and its whole budget, as in a rescue. `restore` names such models. A namesake that does come back takes the holds.

The same record ends another bug. A new keyring listed only the models that were left, so after `keys replace` nothing vouched for a deleted model's receipts. The list of models now keeps its public keys, each with its last round.

**Test.** `tests/operator/test_absent_models.py`.

**Cost.** Such a name can train again only under a larger budget.

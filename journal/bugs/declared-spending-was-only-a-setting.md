# Declared spending was only a setting

**Found by.** A model testing shipping and several models, and one following the manual as a newcomer.

**How it showed.** In six ways, each with `privacy.spent_at_least`.

| Commands | Result |
|---|---|
| A model with a budget of 12 and 8 declared adopts a version of 10 | `adopt` said 10.00, and the new version had 13.56. |
| 8 is declared, and 10 adopted in the same round | The account across models fell from 13.56 to 10.00. |
| A model with a budget of 4 adopts version 0 of one with 10 declared | It stated 0.80. |
| 8 is declared, and privacy goes off and on in one round | The account fell to 2.77. |
| `init --from` version 0 of a model with 8 declared | The copy counted it again, for 12.21 in place of 8.32. |
| Such a version is exported and loaded | Nothing was spent. |

**Cause.** The figure reached a manifest only when a round that had *opened* with it was published. Until then `models list` read it from the settings, and every other command read the manifest alone.

**Fix.** A change of settings first moves the old figure into `Config.declared_rho`, which only rises. `across_models.standing` gives a version's account with that in it.
Every close states it, with or without a budget, and before an adopted part is added. `adopt`, `init --from` and `export` read their version through it.
`adopt` also judges by the round's cost when the fleet is out of turns, since such a round is paid for though it releases nothing. That case was found by reading, and has no test.

My first version stated the larger of the declaration and the closing round's account, as 0.5.0 did a round later. Random histories against a tally failed in 4 of 30 seeds: the round that was open at the declaration came free.
Its cost is now added.

A model that tried to break the fix found that too, and three more.

| | Fix |
|---|---|
| With 8 of 8 declared, the open round still invited phones. | A round that no longer fits is ended and withheld. Only one that was sealed before the declaration can pass the budget. |
| A restore priced lost rounds without a declaration that no manifest had, for 5.00 in place of 5.85. | They are priced as the closes ran them. |
| The rise ended the period in a trained round's manifest, so a rescue took it for a round with no budget. | The manifest keeps its period. The next plan sees that more is spent than that period explains, and begins another. |

I weighed keeping it in the list of models, which already outlasts a restore. But each change of a model's settings would then write a key of the whole cluster, and an empty list is how a cluster knows that it has only ever had one model.

**Test.** `tests/operator/test_one_account.py`, the first four, and `tests/operator/test_account_histories.py`.

**Cost.** One optional field in the ledger. A mistyped `spent_at_least` can no longer be taken back within its round.

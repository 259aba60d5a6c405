# A round with no room in the budget went on inviting

**Found by.** A model testing privacy accounts through restores and upgrades.

**How it showed.** `status` said "8.00 of 8" and "Waiting for phones". The round gave six receipts, and was published with the old weights. It happened after a declaration to a restored model that was paid for and still paused, and after one made under 0.5.0 in the round of the upgrade.

**Cause.** The seal drops a round that no longer fits, but only the `settings` command ended one, and not while the config held a loss. A loss stays there after it is paid for.

**Fix.** The round itself knows that it does not fit. It invites nobody, and closes if it is empty. With receipts it waits for a higher budget or for `end-round`, and reopens if one lands as it closes. One function says whether a loss is still unpaid. `models delete` had the same mistake, and charged such a model its whole budget.

**Test.** `test_a_round_that_no_longer_fits_invites_nobody_and_keeps_its_receipts_for_a_raise`, and `test_a_loss_that_is_paid_for_costs_a_deleted_model_nothing_more` in `tests/operator/test_one_account.py`.

**Cost.** In a paused model, such an empty round ends only after `resume`. The time was not measured.

**Tries and wrong guesses.** None.

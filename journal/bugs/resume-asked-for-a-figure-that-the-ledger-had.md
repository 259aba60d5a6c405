# `resume` asked for `--spent` although the budget had never changed

**Found by.** A model recording requests under faults, [in storm 7107](../independent-record-of-placement-and-cost.md).

**How it showed.** After a rescue, two private models refused `resume --last-version N`. The manual's table says that this is enough when the privacy settings did not change.

**Cause.** That rescue had lost 27 versions' files, since the one disk that was left had been frozen while they were published. Its ledger had caught up, and its blobs had not.
So the ledger was ahead of the manifests, and the account is only in manifests. [An earlier fix](rescue-ahead-of-its-manifests-gave-budget-back.md) made every such rescue ask for `--spent`, because the ledger had only the last settings. Its entry names that cost, and the manual never did.
The storm's folder is gone, so we matched the record's description to this rule, and reproduced the same refusal in virtual time.

**Fix.** A round now notes `steady_since`: the first round from which the budget has stood, with no `adopt`, `revert`, restore or rescue between. If that covers the lost manifests, counting the rounds prices them. Otherwise `resume` asks as before.
A backup does not keep the field, and a restore or a rescue begins it afresh.

**Test.** `tests/simulation/test_backups.py`: `test_lost_manifests_need_no_figure_if_the_ledger_shows_that_the_budget_stood`.

**Options that lost.** Comparing the last manifest's budget with the ledger's needs no field, but misses a raise that was undone. Trusting the operator's word alone is what gave budget back before.

**Cost.** One number in `live/round`.

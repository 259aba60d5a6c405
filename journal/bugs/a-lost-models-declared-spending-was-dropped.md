# A lost model's declared spending was dropped

**Found by** a model that recorded requests under faults, and checked them against the promises.

**How it showed.** A model was declared to have spent ε = 6 of 8, and a rescue from an older ledger then lost it. `init --from` began its copy with 1.52 spent, while `export --without-ledger` from the same disks carried 6.

**Cause.** A declaration that no version states yet is a blob of its own, and only `export` read it. Five other places left it out: `init --from` and `adopt` of a lost model, the cluster's account of a lost model, a backup's `lost` folder, the rescue of a model that is not lost, and the account of a model whose manifest is gone.

**Fix.** `coming_back.Shown`, the only thing that makes a config from the disks, cannot be built without the declared amount. It returns a whole config in place of the settings alone. A rescue asks every node that it relies on for the declarations, and so does a copy. The rescue also notes the amount in the lost model's config in the ledger, and nodes mend the declaration from that. The first fix lacked this last step, and a model that tried to break it lost the declaration by replacing each disk in turn.

**Test.** The tests of declared spending in `tests/operator/test_broken_models.py`.

**Cost.** One more question to each node, for each model. A copy of a lost model now needs most storage nodes to answer.

**Left as it is.** An aggregator stores a declaration's blob just before the ledger's transaction. If that transaction then loses to another command, the blob stays, and a later rescue or `export --without-ledger` counts it. The other order would let a change that is in force, and that `status` has shown, be forgotten with the ledger. Too high an account costs budget, and too low a one costs privacy, so the order stays. A refused value is never stored, since the blob is written after every check.

**Since narrowed.** Every version after a declaration's round states it, if it took effect. So a rescue or an export now passes over a declaration when the next version's manifest is there and states less, with no jump in the numbers between them. The test is the last of `tests/operator/test_one_account.py`. It costs two small reads for each declaration.
Until that version is published, the disks are the same whether the transaction landed or not, and the ledger that knew is lost. A second blob after the transaction only moves that gap, to where it would give budget back. So for those two rounds no fix is possible, and `tests/known_issues/test_losses.py` shows it.

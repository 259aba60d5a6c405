# A name outlives its model

A model testing the commands for several models found six wrong answers. Three had one cause: records are kept by scope, but phones, tokens and people use the name.

| What happened | Why | Fix |
|---|---|---|
| An old backup brought back a deleted `de`, which trained on from epsilon 2.74 although a later `de` had spent all 4. The name reached 5.24. | Only `init` looked at what a name had spent. | `resume` adds it, after it has priced the lost rounds. Adding it at the restore would end the period, and so price them too low. |
| A maker held `de`. After a deletion and a new `init`, its phones got the operator's release. | The channel went with the scope. | The list of models keeps a name's holds. |
| `retention` with a deleted model's id deleted versions of its namesake. | Operators' routes looked a model up as phones' do, by the name alone. | They refuse another scope. |
| `privacy.spent_at_least` was not in the account across models, and a deletion forgot it. | The account read only manifests. | It reads the settings too. |
| A rescue to just before a deletion took the account from 4 to 0. | The files were swept, and with no manifest nothing was charged. | The ledger's whole budget is. |
| `release` asked nothing about adopted weights that phones had found far worse. | We had chosen not to file a guest's verdict, and to quote it only at `adopt`, where `--yes` passes it. | It is filed, and tied to the adopting version. |

Also, one model's lost file stopped the backup of all. The others are now saved, and the command still fails.
The tests are in `tests/operator/test_several_models.py` and `test_experiments.py`.

A deleted model's receipts, which name phones, stayed in backups for ever, since only a model that is copied expired its own. Its last retention now ends them by date. One model's folder can no longer be restored as if it were a cluster.
And a first model whose manifest was gone stopped `makers revoke` and `pause` for all, because every command waited for that model's round. Shared changes now need only the ledger.

**Cost.** It was not recorded.

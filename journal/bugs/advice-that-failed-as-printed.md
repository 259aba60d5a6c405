# Advice that misled, or failed as printed

**Found by.** A model testing the operator's commands found the first six. The rest came from writing a test that runs every advised command.

| How it showed | Cause | Fix |
|---|---|---|
| The alerts for a stalled or late second model advised a `status` of the first. | Only one rule passed its label on. | Each rule about a model adds `--name`. |
| With a new authority or expired certificates, `status` said to start nodes that ran. | A failed handshake counted as silence. | It is a cause of its own, and never leads to `declare-lost`. |
| `export --disk backups/lost` found no version. | It looked only for the first model. | It lists the models on the disks, and `backup` prints the whole command. |
| `init --from` said "Round 1 is open" for a model with no budget left. | It never read the account that it had stored. | It gives that figure, and the words of `status`. |
| With the first model's manifest gone, `status` said to start aggregators. | It asked storage only for the ledger. | It asks for the manifest too, and gives the `init --from` that helps. |
| `models` then left out the privacy spent across models. | One missing manifest voided the sum. | That model's whole budget counts, until its lost rounds are paid for. |
| `init --name` advised `settings` and `resume` with no name. | `init` was not among the commands whose advice gets one. | It adds its own. |
| `backup`, `revert`, `keys endorse`, `token maker` and others were advised without a required argument. | The earlier test checked only that a command and its options exist. | Each names its arguments, in capitals. |

**Test.** `tests/operator/test_advised_commands.py` reads every quoted `layerfold` command from the messages, the page and the alerts, and runs it for the second of two models. Its cluster is sound, so the remedies for lost nodes and lost rounds get only as far as their refusal, and `test_stalls.py` and `test_coming_back.py` run those after the fault. It runs neither `up` nor `install`, and misses a command that is quoted without the word `layerfold`.
The other rows are in `test_coming_back.py`, `test_one_account.py` and `tests/trust/test_leak.py`.

**Cost.** About 25 s of tests. In an outage, `status` may wait 3 s more for a manifest.

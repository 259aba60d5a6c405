# After `replace-seal-key`, one stale aggregator captured a model

**Found by** a model testing the operator's commands.

**How it showed.** The new key missed one host. That host was refused for the first model only, and gave receipts for its own models under the old key. Once it had the new key, nobody could serve those.

**Cause.** Each model has its own record of the key, which its first member set. With placement that is its home, and not the first server to start.

**Fix.** A model with no record takes the first model's. If that has none either, the server sets it first, by a transaction of its own.

**Test.** The last two in `tests/simulation/test_handing_over.py`.

**Cost.** One call for each model, after the key is replaced or the ledger restored.

**Tries and wrong guesses.** Waiting until the server has joined the first model was weighed. A first model with a lost file would then keep every other from starting after a restore.

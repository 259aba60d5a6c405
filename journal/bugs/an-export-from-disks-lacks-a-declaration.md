# An export from disks lacked a declaration

**Found by.** A model testing privacy accounts through restores and upgrades.

**How it showed.** With 7 of 8 declared and no version since, `export --without-ledger` gave a new cluster an account of 1.55.

**Cause.** Only the ledger has a declaration until the next version states it, and this export reads no ledger.

**Fix.** A declaration is stored as a small blob of a new kind, `declared`, before the ledger has it. `init` and `restore` store theirs too. Nodes list them, and never sweep one while its model exists. An export from the disks takes the highest.

**Test.** `tests/operator/test_one_account.py::test_an_export_without_the_ledger_has_what_was_declared`.

**Cost.** One blob a declaration. If the command fails after that write, such an export counts more than the ledger does. An emptied node is not refilled with it, but every later version states it.

**Tries and wrong guesses.** At first the command only warned. Publishing a version at each declaration was weighed, and would end a round with receipts.

# Declared spending is not copied to a new disk

**Found by.** A model testing the fixes to phones and budgets.

**How it showed.** After three disks were emptied in turn, or after an upgrade, `export --without-ledger` stated ρ = 0.03 where the plain export had 0.55.

**Cause.** The declaration's file is written once, and is never among the names that a node refills. Nothing writes one for a figure that is already in the ledger.

**Fix.** Each storage node makes the file from the ledger's figure, as it makes a version's marker, and an emptied one is not ready without it. No peer needs to have it, so this also covers an upgrade.
Copying it from peers was weighed, and would not.

**Test.** `tests/operator/test_one_account.py::test_a_node_writes_the_declaration_that_no_disk_has`.

**Cost.** A second file of a few bytes for each declaration. The command's warning stays, since old disks and older versions still lack later rounds.

# A broken first model comes back less strict (open)

**Found by.** A model testing recovery.

**How it showed.** A budget and Q = 5 were set after the surviving ledger's time, and the first model's frozen file was damaged. After the rescue and `init --from`, two phones changed layers, and ε went from 1.55 to 0. In a second case none of the open round's three receipts was listed as dropped.

**Cause.** Where no version is whole, `rescue._finish_the_first` reads only the ledger, and neither the later manifests nor the commits.

**Fix.** None has landed.

**Test.** `tests/known_issues/scripts/recovery/`.

**Cost.** None.

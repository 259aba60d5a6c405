# A second rescue forgot what the first had dropped

**Found by.** A model testing the storage nodes, by reading.

**How it showed.** A rescue lists the receipts of the round that it drops, under its new number. After a second rescue, from a disk older than the first, makers got `no_longer_known` for that list, though the disks still had it.

**Cause.** Only the ledger's entry named the list. The second rescue made the entry anew from the manifest, which has no round and names no list.

**Fix.** For a forgotten version that no round made, a rescue asks the storage nodes for the lists under its number. A field in the manifest would have been shorter, but would not have served rescues that earlier releases made.

**What was left.** A first rescue that no node had marked yet: [fixed since](receipts-could-not-list-a-dropped-round.md).

**Test.** `tests/operator/test_rescue.py`: `test_a_second_rescue_from_an_older_ledger_keeps_the_first_ones_list`.

**Cost.** It was not recorded.

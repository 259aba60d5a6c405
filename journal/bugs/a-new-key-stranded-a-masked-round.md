# A maker's new key stranded a masked round

**Found by** a model testing upgrades and keys, with `makers rotate`, and by one testing the operator's commands, with the manual's ordinary change of a key.

**How it showed.** Four phones had receipts, Q was ten, and one maker trained the model. Its phones then came with a new key, which every holder listed. None was invited again. Only `end-round` freed the round, and dropped the four updates.

**Cause.** The keys that may vouch were fixed with the round's terms, so that all aggregators judge a body alike. Only an empty round makes way for new terms.

**Fix.** Phones' terms do not name those keys. So once a round with receipts is past its deadline, the leader adds each key that new terms would take to a list in the ledger. The list only grows, and gives each key the next place in its maker's cells.
A voucher of a key that the cluster has and the round lacks now gets a refusal that is not final, since another aggregator may have read the list first.

**Not chosen.** Ending such a round by itself drops acknowledged updates, and nothing shows that the old key's phones will not come.

**Test.** `test_an_overdue_round_with_receipts_takes_its_makers_new_key` in `tests/simulation/test_holder_faults.py`.

**Cost.** One small read of the ledger for each aggregator and masked round, and one for each draw of noise. It needs ledger format 8. A maker that is not in the terms at all still waits for the next round.

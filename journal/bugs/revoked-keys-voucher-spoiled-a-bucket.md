# One voucher of a revoked key cost 19 other phones their updates

**Found by** a model testing masked rounds under faults.

**How it showed.** A maker's old key was revoked, and the holders dropped it. One phone had renewed its token and kept its voucher. It got a receipt, as did 19 phones of the new key, and all 20 were dropped as `no_key`.

**Cause.** Vouchers were judged by the keys that the round opened with, and a holder withholds a whole bucket for one signer that it no longer lists. The same followed whenever a key went after one of its phones had been counted.

**Fix.** Such a voucher is refused. Each key's phones also have cells of their own, and buckets of their own unless that would leave one too small. If a maker had several keys in a round, the close asks the holders which they still list, stores the answer, and plans the cells of a dropped key apart. `aggregator/masking/vouching.py` has the rules.

**Test.** `test_a_revoked_keys_voucher_is_refused_but_its_earlier_receipt_stands` and the four after it, in `tests/simulation/test_holder_faults.py`.

**Cost.** In a round where a maker used two keys: one greeting of the holders, one transaction, and more cells to store. Not measured. Under a budget, or with too few phones of one key, both keys share a bucket. A key that holders drop between their votes and their shares then still costs that bucket, since no second plan may be opened.

**Tries and wrong guesses.** `bad_token` at once would be a final refusal of a body that another server, a poll behind, may be saving. So the answer is `key_revoked` for 30 s, and a receipt is looked for before either. Planning by the operator's revocations would need no call to the holders, but it drops updates that they would still open, and can leave the new key's phones too few.

# A new cluster repeated the old one's noise

**Found by.** A model testing keys and privacy.

**How it showed.** A private cluster was exported, emptied and started again with `init`, under the same seal key. Equal uploads in round 1 had equal `blinded` digests and equal noise, under another scale. The difference of the two state files was one phone's update, with a cosine of 1.000000.

**Cause.** Noise, blinding and tickets' proofs were keyed by the seal key and the round's number, and by nothing of the cluster. Only a rescue drew a salt, and it was kept in the account, which a version has only once a round was private.

**Fix.** The manifest has a `salt`, drawn by `init` and whenever weights are given a new number by a restore or a rescue. The noise of totals and of scores depends on it. A cluster that 0.3.0 began gets one with its next version, from its first key. Proofs must outlast a restore, so they take a salt that is drawn once, in the ledger's secrets. With no salt the noise is what 0.3.0 drew, so a round that is upgraded while it closes is not noised twice.

**What did not work.** Salting receipts by the name of an earlier manifest, which needs no new field for old clusters. It changed the noise of a round that 0.3.0 had opened, and the test of stored private clusters caught that.

**Test.** `test_two_clusters_with_one_seal_key_repeat_nothing` and `test_two_restores_to_one_number_share_no_noise` in `tests/simulation/test_privacy.py`.

**Cost.** Every `blinded` has 80 digits in place of 64, and a manifest has one more field.

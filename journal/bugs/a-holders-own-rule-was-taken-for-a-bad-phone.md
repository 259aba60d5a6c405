# A bucket that holders found too small was dropped as if a phone had spoiled it

**Found by** a model checking a record of masked rounds against the promises, and another testing the operator's tools.

**How it showed.** Twelve phones had receipts, and two holders of three raised `least_phones` to 15. The round waited, as it should. After a clean restart of the leader it closed unasked, and dropped all twelve as `no_key`. So it did if one holder raised the setting and another had an empty disk, or if they raised it during the close.

**Cause.** A holder's answer did not say why it withheld a share, so the close took every holder's word as final. [The first fix](one-holder-could-stop-all-rounds.md) only kept the round from closing, by a flag in the leader's memory that a look at the holders set every four seconds.

**Fix.** The answer names the buckets that the holder withheld by its own rule. The close waits while those shares could open one, and `status` names the holders. `end-round` gives the buckets up. The flag and its hold are gone.

**Test.** `test_a_round_with_receipts_waits_while_holders_need_larger_buckets_than_its_terms` in `tests/simulation/test_holder_faults.py`. Three of its five cases failed before.

**Cost.** None in a sound round. A round whose buckets are all large enough no longer waits. Buckets of scores are not waited for.

**Tries and wrong guesses.** Both finders suggested holding the close until the leader's first look. That mends one case of three. Any guard before the seal guesses what holders will say after it, so the decision belongs where the bucket is given up.

# A raised `least_phones` dropped a round's receipts

**Found by.** A model testing the fixes to key holders, one of which caused it.

**How it showed.** With 12 receipts given, two holders of three raised `least_phones` to 15. The round closed at its deadline, and dropped all 12. Release 0.5.0 waited.

**Cause.** Holders had come to vote and then withhold small buckets, and nothing kept the round open.

**Fix.** The leader keeps it open while too few holders take its terms' buckets, until they do or an operator ends it.

**Test.** `tests/simulation/test_holder_faults.py::test_a_round_with_receipts_waits_while_holders_need_larger_buckets_than_its_terms`.

**Cost.** None. The leader looks every 4 s, so a change made in the last seconds before a close, or during one, still drops those buckets.

# A crowd of claims outgrew a transaction

**Found by** a model following an update's bytes.

**How it showed.** With `bookkeepers = 8`, a crowd of uploads at the ninth aggregator made a call that the ledger can never accept. The aggregator turned the crowd away and retired, with no fault anywhere.

**Cause.** One call writes 50 claims and a beat, and reads them back with the round's live keys. Each bookkeeper that the aggregator watches adds two keys, and with eight the call passed 128 operations. The room for optional keys was then negative, and a slice with a negative end took nearly all of them.

**Fix.** An aggregator watches at most six bookkeepers, and the room cannot be negative.

**Test.** `test_a_full_batch_of_claims_fits_in_one_call_beside_any_number_of_bookkeepers`, in `tests/simulation/test_digest.py`. It counts the operations of real calls, so it also fails if a later change adds a key.

**Cost.** If the six most senior bookkeepers die at once, the other aggregators that keep no books notice a seventh's death later. Smaller batches of claims would have cost every cluster more calls.

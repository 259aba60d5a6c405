# A public aggregator took tokens without `cluster` until it had joined

**Found by** a model fixing recovery, when a test of stored models failed once under load.

**How it showed.** Just after a trial cluster's first public start, `latest` accepted a token that named no cluster, under a key whose tokens must name one.

**Cause.** The check went by the ledger's `is_public`, which an aggregator writes as it joins. Reads are answered before that, and a server with several models is ready once any of them has joined. No invitation was given in that moment, since those need the join.

**Fix.** A public aggregator's view of the ledger is public from its first read.

**Test.** `tests/simulation/test_public_tokens.py`, which holds the write back.

**Cost.** None.

# A revoked key could read the nodes' health

- **Found by** a model reading the code.
- **How it showed.** Read, and not seen. An aggregator that could not read the ledger gave the nodes' health to any token that its last read accepted, though
  the key might have been revoked through another.
- **Cause.** The fallback for an outage did not ask whether the ledger was down or only out of this server's reach.
- **Fix.** If most of the ledger's nodes say that they are ready, a token that no fresh read has checked learns no more than `/readyz` says.
- **Test.** `test_a_key_that_may_have_been_revoked_reads_no_nodes`, in `tests/simulation/test_status.py`.
- **Cost.** An aggregator that is cut off from most nodes cannot tell that from an outage, and still gives the names, addresses and states that it sees.

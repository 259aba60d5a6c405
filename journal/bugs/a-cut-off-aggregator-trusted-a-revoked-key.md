# A cut-off aggregator trusted a revoked key

**Found by.** A model testing the ledger.

**How it showed.** A revoked token read the storage nodes' names, addresses and health from `/v1/admin/status` and `/metrics`.

**Cause.** To be of use in an outage, an aggregator judged the token by its last read. But from inside, being cut off looks the same as an outage.
Its other refusals, and `/readyz`, quoted the ledger client's error, which told anybody each node's address.

**Options.** Trusting the last read for `give_up_s` would still break "refused at once". Trusting it only when most nodes say themselves that the ledger is down covers few outages, and the key may have been revoked in a cut before.

**Fix.** Without the ledger no token is judged. Everyone gets the same answer, which names no node. It has one bit for each node, and `layerfold status` puts names to those from another aggregator's status.
That also brought back the advice to mend a cut-off aggregator's network. The command now waits for one that answers `/healthz`.

**Test.** `test_a_key_that_may_have_been_revoked_reads_no_nodes` in `tests/simulation/test_status.py`, and `test_status_advises_on_an_aggregator_that_has_lost_the_ledger_too` in `tests/operator/test_watching.py`.

**Cost.** In an outage the page and the metrics no longer list the nodes. `layerfold status` does, since it asks them itself.

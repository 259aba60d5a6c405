# The advice on a cut-off aggregator lasts only some seconds

**Found by.** a test of the suite, which failed once.

**How it showed.** `status` said that an aggregator did not serve and could not reach two nodes, where the test expected the advice to mend its network.

**Cause.** The advice comes from comparing the aggregators' statuses. One that is cut off from two nodes of three stops reading the ledger within 10 s, and then gives none. With a pause after the cut, the test passed at 0 to 4 s and failed at 8 and 15 s.

**Fix.** At first only the test's cluster changed, to one with a ledger node. Now an aggregator without the ledger says which nodes it reaches, in the header `Layerfold-Reaches`, and the advice uses that.

**Test.** `test_status_advises_on_an_aggregator_that_has_lost_the_ledger_too` in `tests/operator/test_watching.py`.

**Cost.** It was not recorded.

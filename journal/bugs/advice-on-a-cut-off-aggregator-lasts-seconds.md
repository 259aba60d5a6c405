# The advice on a cut-off aggregator lasts only some seconds

**Found by.** a test of the suite, which failed once.

**How it showed.** `status` said that an aggregator did not serve and could not reach two nodes, where the test expected the advice to mend its network.

**Cause.** The advice comes from comparing the aggregators' statuses. One that is cut off from two nodes of three stops reading the ledger within 10 s, and then gives none. With a pause after the cut, the test passed at 0 to 4 s and failed at 8 and 15 s.

**Fix.** None yet for the advice. The test's cluster now has a ledger node, so the aggregator goes on reading. Its checks are the same, and it passes after pauses of up to 25 s.

**Test.** The old cluster, after 12 s, is an expected failure in `tests/known_issues/test_status.py`. A second case in `tests/operator/test_stalls.py` still checks that mending that cut loses nothing.

# A write tried the doubtful nodes one at a time

**Found by.** The test suite. With 55 simulated nodes and a minority at fault, one write took 6.6 s where 5 are allowed.

**How it showed.** Rarely, since the test's order depends on where objects lie in memory. With other seeds it failed in 11 runs of 134.

**Cause.** With the largest minority at fault, a write needs every sound node, also those that it has passed over. It took only as many of those as it lacked, and each wrong guess cost 0.8 s or more.

**Fix.** Once a node is late and the trusted ones are no majority, every node that has not been tried gets one piece. The failures were then 0 in 109 runs, and no write took 3 s.

**Test.** In `tests/storage/test_spread.py`: `test_the_nodes_that_were_passed_over_are_all_tried_at_once_when_one_is_needed`.

**Cost.** In that state, up to one more piece for each doubtful node.

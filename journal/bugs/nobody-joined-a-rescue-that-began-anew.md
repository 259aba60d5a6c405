# Nobody joined a rescue that began anew from an emptied node

**Found by.** a test of the suite, which failed once on a loaded machine.

**How it showed.** The power failed after an emptied node had joined a rescue and before it had served. Its log was as good as the founder's, and it won the tie. The other two then waited to join it for good.

**Cause.** Only a node that has been part of a working cluster is joined, and a node noted that only when it served. With the other disks emptied too, the nodes even founded a new cluster over its log.

**Fix.** A node notes it when it joins a rescue.

**Test.** `test_a_rescue_begins_anew_from_a_node_that_joined_it_and_never_served` in `tests/storage/test_rescuing.py`.

**Cost.** None.

**Tries that failed.** Thirty random rescues with kills (`journal/experiments/random_rescues.py`) had all passed. None was killed in that moment.

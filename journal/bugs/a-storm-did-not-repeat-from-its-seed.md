# A simulated storm did not repeat from its seed

**Found by** a model that compared the storms' traces before and after a refactoring. Private seed 71008 gave another trace in each run, and 29 other seeds repeated.

**How it showed.** Two traces agreed for 691 calls. Then one run stored a file again as short of copies, and the other did not.

**Cause.** A piece on two nodes counts for one of them, and `Census` broke ties in the order of a set of nodes. The simulation's nodes hash by their addresses in memory.
Privacy had no part in it, though unseeded noise was the first guess. Real nodes are names, so two servers could differ there too. Either count is safe, since neither counts a piece twice.

**Fix.** Ties go to the node that was added first. Three runs of that seed then gave one trace.

**Test.** `tests/storage/test_census_order.py`.

**Cost.** None.

# Pages that a scratch disk lost changed a published version

**Found by** a model reading the code, and shown on real processes by a model testing masked rounds.

**How it showed.** With `memory_gb = 0.7`, 16 pages of a scratch file were zeroed. The layer was published 17.8% from the mean of its updates, against 3.1% for its twin, and nothing was listed as dropped.

**Cause.** Full cells lay in mapped files with no checksum. A damaged one could also be stored, in place of the sound copy and the logs.

**Fix.** Each update's codes get a [check that adds](../checks-of-masked-sums.md), which is committed with the receipt. No sum is stored or opened unless it matches.

**Test.** `tests/simulation/test_spoiled_sums.py` and `tests/masks/test_checks.py`.

**Cost.** See the entry on the check.

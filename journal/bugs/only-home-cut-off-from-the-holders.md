# A masked model stopped while its only home could not reach the holders

**Found by** two models, one testing masked rounds and one checking a record of requests.

**How it showed.** A sealed round with receipts was not published in 100 s, though two other aggregators reached every holder.

**Cause.** Only members relieve a leader, and the model had one.

**Fix.** A visitor that hears a holder which the leader misses joins, and stays: [the rule](../handing-over.md).

**Test.** The first three in `tests/simulation/test_handing_over.py`.

**Cost.** A second member while the cut lasts.

# A masked comparison left a few phones' scores out

**Found by** a model that checked a record of clients' requests.

**How it showed.** A maker had 69 phones, of which the first 60 were asked to compare two versions. Its point on the curve had 60 scores.

**Cause.** Reports with a comparison and reports without one [may never share a sum](two-sums-of-scores-differed-by-one-phone.md), and the other nine were too few for a bucket.

**Fix.** All of a maker's phones are asked, unless its recent rounds say that the rest will surely fill a bucket. For the usual 60 that takes 116 phones a round. At least twenty are asked, so that those have a bucket too.

**Test.** `tests/simulation/test_masked_comparisons.py`.

**Cost.** A maker with 61 to 115 phones has them all download two more versions. Past 232, no more are asked.

**What remains.** A kind of report that fewer than ten phones send is still left out. [It can be neither pooled nor carried over](../what-masks-cannot-hide.md#fewer-than-ten-reports-of-one-kind).

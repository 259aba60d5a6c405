# Weights that were found worse shipped unasked under another number

**Found by.** A model testing the fixes to verdicts.

**How it showed.** `release 1` asked first, and the same weights shipped with no question as version 4: after `revert 1` if the comparison came later or had the release as its candidate, and after an empty round. Nine later comparisons of a pair with no result also hid a `worse`.

**Cause.** A comparison was filed under its candidate's number, and `revert`, a restore and a rescue each copied that list once. A copy misses all that comes later, and nobody copied for an empty round. The list kept a pair's last eight, whatever they had found.

**Fix.** Nothing is copied. A layer's file is named by the first version that held it, so the highest such number in a manifest names its weights. Each entry stores that as `first_version`, and for an entry of 0.3.0 it is read from the manifest. The question gathers every comparison of the same weights, and retention keeps a comparison while either side's weights can be shipped. `compare` drops an old comparison only once every maker in it has judged that pair again.

**What did not work.** Asking whenever any maker preferred the other side. It failed two tests for a good reason: after a bad trial that one maker of three had liked, going back to the old release asked too. So the other side counts only against the release, or against a candidate that won. Retention at first took an entry of 0.3.0 for its own number, and a model testing the fix lost a verdict that way. It now allows for any earlier one.

**Test.** The last five tests of `tests/operator/test_scores.py`.

**Cost.** `release` and `promote` read every version's entry, as a status does once a round. A comparison with the release stays listed, with two manifests and its scores, for as long as that release is kept.

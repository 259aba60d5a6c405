# Two sums of scores differed by one phone

**Found by.** A model testing the secrecy of masks.

**How it showed.** Eleven phones scored the base, and ten compared it with a model of zeros. The two reports gave the last phone's loss as 6.2454, against 6.2453.

**Cause.** Scores, word scores and comparisons had buckets of their own, and a phone was in several.

**Fix.** A phone sends one report, and each kind of report has its own buckets.

**Test.** `tests/masks/test_opening.py::test_scores_are_summed_exactly_and_no_phone_is_in_two_sums`.

**Cost.** The scores of a kind that fewer than ten of a maker's phones sent are left out.

# Faint phones shrank the clip under masks

**Found by.** A model testing the sums of masked rounds.

**How it showed.** With a fifth of the phones a million times fainter, the clip was 0.19 median norms, where 3 is due.

**Cause.** A geometric mean stood for the median.

**Fix.** A maker's norm is the larger of that and its mean clipped norm. The clip is now 2.49 medians. Sums cannot give a true median.

**Test.** `tests/simulation/test_masked.py::test_faint_phones_do_not_pull_the_clip_under_the_others_norms`.

**Cost.** None.

# The bound across models was too low after a restore

**Found by.** A model testing the web page in a browser.

**How it showed.** It said "at most 3.79" where 9.06 had been spent, as did `layerfold models`.

**Cause.** The overview added up the manifests' accounts, and did not look whether lost rounds were still unpaid.

**Fix.** Such a model counts with its whole budget, and the sentence no longer says "at most", since a budget may have been raised. A model made after the last backup leaves no trace, so no figure can include it: once version numbers have jumped, the overview says so for good.

**Test.** `test_after_a_restore_no_bound_is_too_low_and_the_advice_works_as_printed` in `tests/operator/test_page.py`.

**Cost.** None.

# The advice to revert outlived the revert

- **Found by** a model watching the page in Chromium, on three clusters.
- **How it showed.** After the advised `layerfold revert 14`, the same advice stayed until a later round published scores. Obeying it dropped another round's
  updates.
- **Cause.** Trends are carried over rounds without scores, and the warning never asked whether their weights were still being trained.
- **Fix.** A maker's rise counts only if its newest point is of the last revert's version or later. If the phones then find the loss still high, it returns.
- **Test.** `test_a_revert_is_not_advised_again_until_phones_have_scored_what_it_published`, in `tests/simulation/test_status.py`.
- **Cost.** None.

# The page's commands were refused when pasted

**Found by.** A model testing the web page in a browser.

**How it showed.** `evaluate` and `channel` lacked `--name`. After a restore with key holders, the advised `resume` lacked `--without-masks`.

**Cause.** The first two were fixed text. The advice did not know of the check on masks.

**Fix.** They name their model, and the advice and the check share one condition.

**Test.** `test_after_a_restore_no_bound_is_too_low_and_the_advice_works_as_printed` in `tests/operator/test_page.py`. Also `test_a_maker_learns_its_model_its_command_a_pause_and_a_deletion` in `tests/operator/test_page.py`.

**Cost.** None.

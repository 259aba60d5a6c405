# The table of models looked current in an outage

**Found by.** A model testing the web page in a browser.

**How it showed.** It kept its green pills while the rest went grey. Choosing another model then removed the date, and for up to 10 s the banner.

**Cause.** Only one model's status had an age, and a change of model reset it.

**Fix.** The table has its own date and goes grey too. The last failure stays on show until a poll succeeds.

**Test.** `test_old_figures_stay_grey_and_dated_whichever_model_is_chosen` in `tests/operator/test_page.py`.

**Cost.** None.

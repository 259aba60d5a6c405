# `restore` showed only the first model's settings

**Found by** a model reading `restore`.

**How it showed.** It listed what came back, so that the operator could check it, with no other model's Q, masks or retention, and nobody's budget.

**Cause.** The report was written for one model.

**Fix.** It lists them for each model, and `--json` has them under `of_other_models`.

**Test.** `test_a_restore_says_what_each_model_came_back_with` in `tests/operator/test_coming_back.py`.

**Cost.** None.

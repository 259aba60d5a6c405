# Small false statements on the page

- **Found by** a model watching the page in Chromium.
- **How it showed.** A revert left "Releases and reverts" after 50 versions. After retention, scores that were 36 versions old were called 4, and the rate's
  line crossed the missing versions. A proxy's 503 in JSON left the old figures in full colour. With the budget spent, layers that privacy never trains were
  below Q. In a pause, phones were said to be scoring. A round that a revert dropped was drawn as trained.
- **Cause.** The page counted the entries that it was given as if they were all versions, took reverts from those entries, and took the error's `message` as the
  sign of an error. A spent round has no period, so all of its layers counted as open.
- **Fix.** The ledger's record of a revert lists the last six. Ages and gaps go by version numbers, with a restore's jump as one step. Any answer that is no
  status greys the figures. A spent round shows the layers of the last period. The rest is wording.
- **Test.** `test_the_page_says_nothing_false_of_deleted_versions_reverts_pauses_or_a_proxys_error` in `tests/trust/test_dashboard.py`,
  `test_a_revert_is_listed_after_its_version_has_left_the_history` in `tests/operator/test_watching.py`, and
  `test_layers_that_privacy_never_trains_stay_out_once_the_budget_is_spent` in `tests/simulation/test_status.py`.
- **Cost.** Reverts from before this release, or before a restore, are listed only while their versions are among the last 50.

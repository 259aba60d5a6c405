# `nodes forget` was in no log

**Found by.** A model following the operators' changes through the logs.

**How it showed.** It ended a warning of a lost aggregator, and nothing said who had done that.

**Cause.** It wrote straight to the ledger, past the route by which every other change is logged and guarded.

**Fix.** It is an operator's route, `DELETE /v1/admin/absent/NAME`, so it is logged with its key and acts once.

**Test.** `test_servers_that_have_gone_or_keep_restarting_are_remembered` in `tests/operator/test_watching.py`, and `test_a_late_copy_forgets_no_aggregator_that_has_gone_again` in `tests/operator/test_once.py`.

**Cost.** It needs a running aggregator, as the warning does.

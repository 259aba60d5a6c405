# A namesake was free, after a restore had forgotten the earlier model

**Found by** a model testing the clients.

**How it showed.** A backup older than `de` was restored, and `de` was added again without `privacy.spent_at_least`. Both clients trained both models, and spent 5.88 under a bound of 4.5.

**Cause.** The phone's notes were by cluster and name, on the assumption that a namesake begins with what the name has spent. That holds only for a model that the cluster knows to be deleted.

**Fix.** Notes are by cluster and id. At an invitation the phone asks `/v1/deleted/SCOPE` about each other id of that name, and moves its note to the new model only if the cluster knows it. A note with no id, from a token, a server or an earlier release, goes to the next model that invites under that name.

**Test.** `test_a_namesake_covers_only_a_model_that_the_cluster_knows_to_be_deleted` in `tests/phone/test_own_account.py`, for both clients.

**Cost.** One request at the first invitation to a namesake, and at every one while a forgotten model has the name. An invitation does not say whether the operator declared the earlier spending, so a phone pays twice if they did. A phone whose note has no id, as after a reinstall, still rests on that declaration.

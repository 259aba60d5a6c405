# A restore could lower Q, or join settings that do not go together

**Found by** a model that was asked to break the fixes of recovery.

**How it showed.** With a budget, a backup with Q = 5 came back with the newer one's 2. One with `learning.weights = examples` resumed with the newer one's masks.

**Cause.** Q was copied with the budget before the higher was taken, and nothing judged the joined settings.

**Fix.** Q is only ever raised, and `resume` refuses masks with settings that `settings` would refuse.

**Test.** `test_joined_settings_keep_the_higher_quorum_and_must_go_together` in `tests/operator/test_coming_back.py`.

**Cost.** None.

# Python spends its bound on an invitation that it never uses (open)

**Found by.** A model testing the phones.

**How it showed.** With a bound of 4.5, an app was invited to a model of ε = 4 and sent nothing. Every invitation to another then raised `NotPrivate`.

**Cause.** The check-in sets the budget aside, and nothing gives it back.

**The try that failed.** The next invitation gave it back if this client had not downloaded, encoded or uploaded under it. The find's script held. A model testing that fix then got receipts of both models: one client checked in, and a second, made from the saved `seen_models`, submitted. Bare tickets did the same. A client cannot know what another did, and this bug errs on the safe side, so the fix was undone.

Setting the budget aside only at the upload was not built. The manual has apps save `seen_models` after the check-in, so they would save no spending at all. A sound fix needs the account in a locked file of the client's own, as the library has it.

**Test.** `tests/known_issues/scripts/privacy/python_spends_bound_on_unused_invitation.py` shows it. `tests/client/test_models.py::test_an_invitation_stays_paid_for_since_another_client_may_use_it` guards against that try.

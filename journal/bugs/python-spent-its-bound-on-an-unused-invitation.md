# Python spent its bound on an invitation that it never used

**Found by.** A model testing the phones.

**How it showed.** With a bound of 4.5, an app was invited to a model of ε = 4 and sent nothing. Every invitation to another then raised `NotPrivate`.

**Cause.** The check-in sets the budget aside, and nothing gives it back.

**The try that failed.** The next invitation gave it back if this client had not downloaded, encoded or uploaded under it. The find's script held. A model testing that fix then got receipts of both models: one client checked in, and a second, made from the saved `seen_models`, submitted. Bare tickets did the same. A client cannot know what another did, and this bug errs on the safe side, so the fix was undone.

Setting the budget aside only at the upload was not built. The manual has apps save `seen_models` after the check-in, so they would save no spending at all.

**Fix.** The servers know what every client did. `seen_models` keeps the tickets that raised a model's part and that this client did not use. After each check-in it asks about them. `stale` means that the round closed without this phone, so the part is freed. A deleted model's tickets are `no_longer_known`, so a new route, `/v1/deleted/SCOPE`, says what that model spent in all, and the part falls to that. Any other final answer leaves it spent. Without masks the phone takes the operator's word anyway.

A file of the client's own was weighed. It would miss a second client on another machine.

**Test.** `tests/client/test_own_account.py`. `tests/client/test_models.py::test_an_invitation_stays_paid_for_since_another_client_may_use_it` guards against the first try.

**Cost.** About one look-up for each model in a phone's life. The part stays set aside while the round is open, and for good if the phone next checks in after receipts have expired.

# Python spent its bound on an invitation that it never used

**Found by.** A model testing the phones.

**How it showed.** With a bound of 4.5, an app was invited to a model of ε = 4 and sent nothing. Every invitation to another then raised `NotPrivate`.

**Cause.** The check-in sets the budget aside, and nothing gave it back.

**Fix.** The next invitation gives it back if this client has not downloaded, encoded or uploaded under it. Using it later sets it aside again, or raises. Setting it aside only at the upload is shorter, but the manual has apps save `seen_models` after the check-in, and they would have saved no spending at all.

**Test.** `tests/client/test_models.py::test_an_unused_invitation_costs_nothing_until_it_is_used`.

**Cost.** After a restart the client cannot know that nothing was sent, so the budget stays set aside.

# A saved masked update passed a stricter `max_epsilon`

**Found by** a model testing the clients.

**How it showed.** An app was killed before its upload, and updated from a bound of 8 to 4.5. It sent the update, which took the phone to 5.88.

**Cause.** Both clients looked at the account again before an upload only if the round had no masks.

**Fix.** Both do so for masked rounds too, and note the turn if the app had no bound when it made the update. Python needs the invitation for that, as it does without masks.

**Test.** `test_a_saved_masked_update_is_held_to_a_stricter_bound` in `tests/phone/test_own_account.py`.

**Cost.** One more read of the turns file. A Python app with a bound fetches the terms again after a restart.

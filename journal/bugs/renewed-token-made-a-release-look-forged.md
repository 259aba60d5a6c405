# A renewed token made a release look forged

**Found by.** A model following up leads.

**How it showed.** An app assigned `client.token` during `release()`, and a sound release was "not signed".

**Cause.** The statement names the token, and was checked with the new one.

**Fix.** It is checked with the token that was sent. An assigned token is now stripped, as the first one was.

**Test.** `test_a_token_may_be_renewed_under_a_call` in `tests/client/test_answers.py`.

**Cost.** None.

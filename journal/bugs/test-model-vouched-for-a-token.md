# A token with no `cluster` entered a real model by way of a test model

**Found by** a model testing the clients.

**How it showed.** The real model alone said `bad_token`. Offered after one with `simulated_phones`, it invited and counted the phone.

**Cause.** A check-in that offers several models proves its token once, by the rules of the first.

**Fix.** A model checks the token itself before it invites a phone that offered several.

**Test.** `test_a_model_that_takes_any_token_vouches_for_none_to_a_real_one`.

**Cost.** One more check of a signature for each such invitation.

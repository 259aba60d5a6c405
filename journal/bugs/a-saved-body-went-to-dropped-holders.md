# A saved body went to holders that the app had dropped

**Found by.** A model testing the secrecy of masks.

**How it showed.** A native phone's upload was cut short. The app then pinned new keys for five holders, and the next call uploaded the body that the old ones could open.

**Cause.** Terms were judged only as a body was made.

**Fix.** Both clients judge them again before each upload, and if they fail only ask for an earlier receipt. The library keeps the terms with the turn's files. Python fetches them by the hash in the body, since an app saves only that and a ticket.
A body that the library of 0.5.0 saved has no terms beside it, and is sent as it is.

**Test.** `test_a_saved_body_goes_only_to_holders_that_the_app_still_pins`, in `tests/phone/test_masks.py` and `tests/client/test_secret_text.py`.

**Cost.** One more check of each holder's offer for an upload. The time was not measured.

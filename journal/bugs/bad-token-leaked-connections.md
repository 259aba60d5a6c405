# A token with no signature leaked its connection

**Found by.** A model testing the servers from outside.

**How it showed.** A token with `"crit": ["\ud800"]` in its header got no answer, and its descriptor was never closed. Under a minute of such calls could shut an aggregator until it was restarted.

**Cause.** The refusal quoted PyJWT's message, which quoted the lone surrogate, which msgspec cannot encode. The error left `_Caller._answer` with the connection marked as busy and no idle timer, so nothing ever closed it.

**Fix.** Every `Refusal` escapes what is not text. Any error in a connection's protocol is logged and ends that connection (`Connection.ending_on_failure`). It no longer strands the requests or finished transfers queued behind it either.

**Test.** `tests/aggregator/test_quick_routes.py`: `test_a_token_that_holds_half_a_character_is_a_bad_token_on_both_paths` and `test_an_error_in_a_refusal_ends_its_connection`.

**Cost.** Two or three more Python calls for each request. The time was not measured.

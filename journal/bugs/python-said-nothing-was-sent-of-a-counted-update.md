# Python said that nothing was sent, of an update that was counted

**Found by** a model testing the clients.

**How it showed.** An update was counted and its answer lost. The app then gained a `max_epsilon`, and its second `upload` raised `NotPrivate`.

**Cause.** The app's own checks came before the block that looks for an earlier receipt.

**Fix.** Whatever keeps `upload` or `submit` from sending now first asks whether the phone was counted. It asks with an empty digest, and gives the real one only to a round that has counted the phone.

**Test.** `test_an_app_that_has_become_stricter_gets_the_receipt_of_what_was_counted` in `tests/client/test_own_account.py`.

**Cost.** One or two look-ups. Such a call raises `Unavailable` if no server answers, and `stale` if the round is over.

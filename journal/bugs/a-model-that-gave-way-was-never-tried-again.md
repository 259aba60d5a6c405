# A model that gave way was never tried again

**Found by** a model testing the clients.

**How it showed.** After one failed turn, the library offered only a model that its battery could not afford, and made no request for a week. The Python client offered only a model that the cluster lacked, for good.

**Cause.** A model whose turn fails gives way to the others. The library cleared that mark only after a request, and Python only after an answer. The others' failure could come before either.

**Fix.** A hint may change the order of tries, and never whether one is made.

- The library leaves out the models that it cannot afford before it chooses who goes first.
- Python takes the marks away as a check-in begins, and puts them back only if that check-in's inviter fails too. So no ending leaves them in place, not even a cancellation.
- If the cluster refuses those that went first, both clients try the rest in the same call.

The rest of what the clients save was read for the same mistake. `homes` and an unfinished turn's files had it, and have their own entries. A model's costs keep it away only while the phone cannot afford it. The account, the seen versions and the time to come back are no hints.

**Test.** `tests/phone/test_never_stuck.py` plays seeded histories of cuts, kills, ended rounds and changing offers against a real cluster, in both clients. A receipt must then come within three calls. Its second test has the two cases above. Each saved turn whose round is over still takes one call, so a phone with three such models needs a fourth.

**Cost.** One more check-in, after a refusal.

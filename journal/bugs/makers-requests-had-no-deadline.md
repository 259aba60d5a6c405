# A maker's request had no one deadline

**Found by.** The model that put deadlines round the phones' requests.

**How it showed.** By reading. With slow storage each read of a maker's request could take its own full time, and `/v1/maker` makes dozens, so the request outlived its caller.

**Cause.** Only single reads were bounded. The phones' limit of 2.5 s would have cut off a large round's proof.

**Fix.** Each request has 12 s in all, and then hears `unavailable`. One that reads a round's receipts gets another second for each MiB of them, and `OperatorClient` waits two minutes for it.

**Test.** `test_a_makers_request_has_one_deadline_which_grows_with_the_round` in `tests/simulation/test_status.py`.

**Cost.** One more read of the round's manifest for receipts or a proof.

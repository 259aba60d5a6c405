# A load balancer in round robin blocked a resumed upload

**Found by.** A model testing the clients.

**How it showed.** Each look-up reached the server that held the start, and each PATCH the other. There were about 20 `offset_mismatch` in 40 s, and no receipt.

**Cause.** The protocol said to ask again after a mismatch, and both phones did.

**Fix.** They start again from offset 0 at once, which any server takes. The protocol now says so.

**Test.** `test_an_upload_starts_again_if_its_rest_never_reaches_its_start` in `tests/client/test_answers.py`, and `test_java_waits_out_a_busy_keyring_a_drain_and_a_balancer` in `tests/trust/test_java.py`.

**Cost.** The start is sent twice.

**Since.** The Java phone and its tests went in `5f68bad1`, when the phone library took its place.

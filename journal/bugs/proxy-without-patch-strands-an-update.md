# A proxy without PATCH strands an update (open)

**Found by.** A model testing the clients.

**How it shows.** A proxy passes PUT and answers PATCH with 405. After one 502, both clients send only PATCH, even from offset 0, and every call ends as `unavailable`. It showed in 2 runs of 2.

**Cause.** `has_begun` in `client/machine/upload.py` and `phone/src/protocol/upload.cpp` never falls back to PUT. The manual does not say that a balancer must pass PATCH.

**How bad.** The update is never counted. It had no receipt.

**Fix.** None yet. Untried: use PUT after a 4xx or 501 that has no reason.

**Test.** `tests/known_issues/scripts/phone_faults/proxy_without_patch_strands_an_update.py`, an expected failure.

# `Prefer: wait` is not kept in an outage (open)

**Found by.** A model testing the core under faults.

**How it shows.** With two storage nodes of three frozen for 30 s, an upload with `Prefer: wait=4` heard nothing for 29 s, in 3 runs of 3. With one frozen it took 1.1 s.

**Cause.** By reading: `Uploads.take` applies the phone's patience only after `_receive_and_fold`, which waits for the seat and the claim.

**How bad.** A broken bound. Nothing is lost.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/aggregators/prefer_wait_is_passed_in_an_outage.py`, an expected failure.

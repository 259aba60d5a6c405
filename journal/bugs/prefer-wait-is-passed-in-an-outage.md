# `Prefer: wait` was not kept in an outage

**Found by.** A model testing the core under faults.

**How it showed.** With two storage nodes of three frozen for 30 s, an upload with `Prefer: wait=4` heard nothing for 29 s, in 3 runs of 3.

**Cause.** The phone's patience applied only to the commit, and not to the seat and the claim before it.

**Fix.** All that follows the entrance runs in a task of its own, and the request waits for it, or for a timer that starts once the body is checked. Without the header it is 30 s, a bound that the same waits could pass. A plain time-out would not do: an interrupted claim ends the incarnation.

**Test.** `tests/simulation/test_slow_storage.py::test_a_phone_hears_in_time_while_its_claim_hangs`.

**Cost.** A task for each upload, not measured.

**The first fix was wrong.** Its timer started before the check. A model testing it sent `wait=0` with a NaN, and never heard `not_finite`, while sound uploads were told `unavailable`. Now the check always ends first, and a claim always has 3.5 s. `test_a_hasty_phone_hears_its_refusal_and_is_not_sent_away_from_a_sound_server` shows both.

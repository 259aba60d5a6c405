# A phone could claim precedence at a full door

**Found by.** A reading of admission.

**How it showed.** A phone that sent `Upload-Offset: 0` passed others at a full door, though it was never cut off.

**Cause.** A server that died had stored nothing of the uploads that it had let in, so the next one had only the phone's word.

**Fix.** Each beat names the phones that its server let in during the last 4 s, by a hash of 32 bits, and the leader's digest passes them on. Every server remembers them for the round, and believes the header only of those. Phones send what they always did.

**Test.** `tests/simulation/test_greedy_phones.py::test_only_a_phone_that_really_was_cut_off_passes_a_full_door`. The model's two tests of resends now go by the beats too, with their limits unchanged.

**Cost.** About 11 bytes in a beat for each such phone, 256 at most. A phone that was let in after its server's last beat, which is the last second or so, stands in line by its invitation. So does one whose next server started later.

**Tries and wrong guesses.** We had written that no fix was possible, since a record of each admission would put a transaction before every body. It need not come before: a beat that is written anyway is soon enough. A signed note in `100 Continue` would have no gap, but released clients would not return it.

# A new holder's noise dropped its maker's acknowledged updates

**Found by.** A model testing masks with a budget.

**How it showed.** A holder was gone when a round opened, and came back with a new identity. `holders add` ran before the other holders pinned it. Its 12 phones got receipts, and all were dropped as `no_key`.

**Cause.** Aggregators checked the noise against the seat's keys, and holders check it against their own pins.

**Fix.** Noise that the offer in the terms does not vouch for is first shown to the holders, and is stored only once as many take it as a plan needs votes. Until then its maker's phones sit out, and `status` says so.
Taking only keys that signed the offer would need no call. But a holder that was replaced in the right order would then keep its phones out, and the round might never fill.

**Test.** `tests/simulation/test_noised.py::test_a_new_holders_phones_sit_out_until_the_other_holders_pin_it`.

**Cost.** One call to each holder, only after a holder has restarted between its offer and its noise.

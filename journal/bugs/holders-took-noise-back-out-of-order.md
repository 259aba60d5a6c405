# Holders took noise back before its round had closed

**Found by.** A model that read the proof of the holders' noise a second time.

**How it showed.** Only as a step without a proof. An operator could open the next round's noise before it chose whom to count in this one. No attack was known.

**Cause.** A holder took back the draw of the place before, whatever had become of that round.

**Fix.** It [waits for that round's certified plan](../holders-noise.md#rounds-out-of-order). Asked sooner, it begins a new chain.

**Test.** `tests/privacy/test_holders_noise.py::test_a_draw_is_taken_back_only_once_its_round_has_a_plan`.

**Cost.** A holder checks one more set of votes a round. Its time was not measured.

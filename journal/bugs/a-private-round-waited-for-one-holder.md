# A private round waited for one maker's holder

**Found by** a model testing masked rounds under faults.

**How it showed.** A maker's holder was down, and the other makers had too few phones for a round. It stayed open until that holder was back, though seven others could have opened it.

**Cause.** Only a maker's own holder could draw the noise for its bucket.

**Fix.** Five other holders [stand in](../stand-ins.md), once a round has shown that it cannot close without that maker.

**Test.** `tests/simulation/test_stand_ins.py` and `tests/privacy/test_stand_ins.py`.

**Cost.** The first such round is late by about one round. These rounds have 1.2 times the noise, and each such outage leaves 13% more in the weights.

# Phones compared nothing in a round that was past its deadline

**Found by** a model trying to break the clients' fixes.

**How it showed.** In a quiet fleet, `compare` always ended with too few phones.

**Cause.** A comparison had just been limited to half of the round's time left, which was none.

**Fix.** It has 10 s in that case.

**Test.** `tests/client/test_comparing_late.py`.

**Cost.** None.

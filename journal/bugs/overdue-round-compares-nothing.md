# Phones compared nothing in a round that was past its deadline

**Found by** a model trying to break the clients' fixes.

**How it showed.** In a quiet fleet, `compare` always ended with too few phones.

**Cause.** A comparison had just been limited to half of the round's time left, which was none.

**Fix.** Each download has 10 s in that case, and scoring has no limit, as in 0.3.0. At first the 10 s were for everything, and a second tester found that a phone which needs 6 s for a version still compared nothing.

**Test.** `tests/client/test_comparing_late.py`.

**Cost.** Such a round closes once a layer has its quorum, so a phone that compares may miss it.

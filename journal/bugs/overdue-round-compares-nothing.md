# Phones compared nothing in a round that was past its deadline

**Found by** a model trying to break the clients' fixes.

**How it showed.** In a quiet fleet, `compare` always ended with too few phones.

**Cause.** A comparison had just been limited to half of the round's time left, which was none.

**Fix.** It has 10 s in that case.

**Test.** `tests/client/test_comparing_late.py`.

**Cost.** A phone that needs 6 s for a version still compares nothing then.

**Tries and wrong guesses.** Giving each download 10 s, and scoring no limit, mended that. A model trying to break it then lost a slow phone's update to the close, which is worse, so it was taken back.

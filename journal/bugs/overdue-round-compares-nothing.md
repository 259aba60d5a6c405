# Phones compared nothing in a round that was past its deadline

**Found by** a model trying to break the clients' fixes.

**How it showed.** In a quiet fleet, `compare` always ended with too few phones.

**Cause.** A comparison had just been limited to half of the round's time left, which was none.

**Fix.** It has 10 s in that case.

**Test.** `tests/client/test_comparing_late.py`.

**Cost.** A phone that needs 6 s for a version still compared nothing then.

**Tries and wrong guesses.** Giving each download 10 s, and scoring no limit, mended that. A model trying to break it then lost a slow phone's update to the close, which is worse, so it was taken back.

**Why the phone alone cannot mend that.** Scores travel in the update, and an overdue round closes as soon as other phones fill its quorum. So no server can tell a phone how long it has, and the manual puts the update first.
Scores sent after the update would need a second message, with its own place in the privacy account, in a round that is by then sealed.

**The second fix.** The round gives the time. An invitation's `compare.overdue_s` is 60, and a round with a comparison that becomes ready after its deadline waits up to 60 s more, while any invited phone is missing. So a phone that compares is no later for the close than one that does not. `tests/simulation/test_late_comparisons.py` tests it. Such a round can take a minute longer, and a phone that needs over a minute still leaves the comparison out.

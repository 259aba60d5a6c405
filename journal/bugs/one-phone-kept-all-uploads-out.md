# One phone kept every other upload out

**Found by.** A model testing whether one caller or one fault can shut the others out.

**How it showed.** Storage stalled once for 6 s. One invited phone sent about 300 heads a second with `Upload-Offset: 0` and no body. From 20 to 60 s after the stall no other phone was counted, against 78 without that phone.

**Cause.** The door of commits spent its ration before it checked the phone's own limit, and spent it again at every try. With no commit, it went on judging by the last slow one.

**Fix.** Three rules, after which the same case counted 78.

- The phone's own checks come first, and the ration last.
- A phone pays once at a server in a round, however often it begins. After ten refusals in a window it is judged only once a second, so it cannot pass for a long line and slow the invitations.
- A ration that has had a line for 10 s and brought no commit doubles every 4 s. That bounds what many such phones can take.

**Test.** `tests/simulation/test_greedy_phones.py`.

**Cost.** A set of the phones that were let in and are not counted. Time was not measured. The two constants were not tuned.

**Tries and wrong guesses.** Giving the credit back was the first idea, and was dropped on paper: credit is capped at a burst, so a phone that holds one for a second and takes it again keeps it under 1.
Two versions of the test passed without the fix. They delayed real commits, and evidently left no tight ration. It now notes two slow commits directly.

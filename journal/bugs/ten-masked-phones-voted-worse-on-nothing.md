# Ten masked phones voted worse on a difference of 0.0005

**Found by.** A model checking a record of clients' requests against the promises.

**How it showed.** `compare` printed `+0.0005 +/- 30.0000 worse`. With the sides swapped, a version two nats worse shipped unasked.

**Cause.** [Hiding the squares](eight-phones-bared-two-losses.md) made `release` ask by calling any rise a vote, and only for the candidate.

**Fix.** Votes go by the interval alone. `release` goes by the mean's sign where the spread is hidden, for either side, and says why.

**Test.** `test_a_hidden_spread_gives_no_vote_and_a_question_about_either_side` in `tests/masks/test_learning.py`.

**Cost.** None.

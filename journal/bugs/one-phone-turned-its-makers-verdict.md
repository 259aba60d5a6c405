# One masked phone turned its maker's verdict

**Found by.** The model that built masked rounds stated it as a limit, and a model following up such leads showed it.

**How it showed.** Nineteen phones found a trial worse by 0.1. One sent -8 with a square of 2. `compare` said better, by -0.31 ± 0.06, and `promote` did not ask.

**Cause.** The margin came from a sum of squares that nobody can hold against the values. The two sums were also those of twenty honest phones near -0.31, so no test of one bucket could tell.

**Fix.** A maker's reports of one kind go into up to four buckets, of ten phones or more. The variance is the larger of the stated one and that between the buckets.
A phone that moves its bucket moves the mean by about one such standard error, and a verdict needs two. Requiring each bucket's squares to fit its own sum was not enough: by arithmetic, the same case would still say -0.31 ± 0.19.

**Test.** `tests/simulation/test_masked.py::test_a_phone_that_understates_its_square_cannot_turn_its_makers_verdict`.

**Cost.** By arithmetic, honest margins grow by a sixth on average with two buckets, and an eighth with four.

**What remains.** Under twenty phones there is one bucket, and so there is under a budget, where each would need its own noise. A hostile phone in each bucket can still turn a verdict, and one can always blur it.

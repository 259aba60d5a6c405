# One masked phone turned its maker's verdict

**Found by.** The model that built masked rounds stated it as a limit, and a model following up such leads showed it.

**How it showed.** Nineteen phones found a trial worse by 0.1. One sent -8 with a square of 2. `compare` said better, by -0.31 ± 0.06, and `promote` did not ask.

**Cause.** The margin came from a sum of squares that nobody can hold against the values. The two sums were also those of twenty honest phones near -0.31, so no test of one bucket could tell.

**Fix.** A maker's reports of one kind go into up to four buckets, of ten phones or more. The variance is the larger of the stated one and that between the buckets.
A phone that moves its bucket moves the mean by about one such standard error, and a verdict needs two. Requiring each bucket's squares to fit its own sum was not enough: by arithmetic, the same case would still say -0.31 ± 0.19.

**Test.** `tests/simulation/test_masked.py::test_a_phone_that_understates_its_square_cannot_turn_its_makers_verdict`.

**Cost.** By arithmetic, honest margins grow by a sixth on average with two buckets, and an eighth with four.

**A lone bucket.** Under twenty phones there is one bucket, and a phone can give it any sum and any square that honest phones could. Nothing in it can be believed, so its comparison now has the whole range as its margin, as one of exactly ten always had. That maker has no vote, and `release` still asks if its mean is worse. The cost is that makers with 11 to 19 comparisons lose their vote, and that a mean which is worse by chance brings a question.
The test is `test_one_phone_cannot_turn_the_verdict_of_a_maker_with_one_bucket_of_reports`, beside the first.

**What remains.** Under a budget all of a maker's reports are one sum, whatever their number. For any honest reports, one phone can send the difference between their sum and that of honest phones who found the opposite, and the servers then see the same bytes. So no rule can tell the two apart, and taking the vote away would leave private masked models with no verdict at all.
Two buckets would need two draws of the scores' noise. Each half's noise would be twice today's on its mean, and holders draw once, so it needs a new protocol. It was not built. The test is in `tests/known_issues/test_masks.py`.
A hostile phone in each bucket can also turn a vote, and one can always blur it.

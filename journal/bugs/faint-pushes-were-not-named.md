# Faint pushes, and pushes to and fro, were not named

**Found by.** A model running the long study.

**How it showed.** `status` named the maker in 5 of 7 steady pushes and 1 of 3 to and fro.

**Cause.** Naming went by the root mean square of ten rounds' leans. A push of 0.7% of the clip measures 0.016 there, and an honest maker up to 0.012. Reversed pushes cancelled in it.

**Fix.** An honest maker's leans cancel over layers and rounds, since their sum is the change in its loss. So each maker also has a memory of fifty rounds of its mean lean, and one with every other round reversed. With 5,000 phones honest makers reached 0.004 and 0.0006, and the pushes of 0.7% reached 0.013. These only name a maker.

**Test.** `test_a_maker_that_pushes_faintly_for_long_is_named_until_it_has_stopped` and `test_a_maker_that_pushes_to_and_fro_along_the_trace_is_named`, in `tests/learning/test_makers.py`.

**Cost.** Four numbers a maker in the learning state. A maker that comes late is not named this way for up to 500 rounds.

**Tries and wrong guesses.** Counting from round 1 brought the smallest honest maker to 0.006. A bound of 0.006 named an honest maker in 121 of 600 rounds of 256 phones that did not recompute, so it is 0.009. That leaves little room on either side. Counting from the cluster's round 51 named an honest maker that joined in round 61, as a tester found. Bounding each round's part, and not the memory, hid most of a push to and fro.

**Still open.** A push to and fro of 3% of the clip measured 0.002, and [needed a second sample](a-push-to-and-fro-went-unnamed.md). [Fainter pushes and private rounds](../pushes-that-cannot-be-told.md) are not named.

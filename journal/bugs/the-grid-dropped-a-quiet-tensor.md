# The grid dropped a quiet tensor from a plain mean

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** Under the manual's settings for a plain mean, a tensor whose made-up deltas were a thousandth of its neighbour's did not move in 12 rounds.

**Cause.** Packed updates are rounded to one step for the whole layer, a 16th to a 32nd of its typical value.

**Fix.** Under `mean` with a `clip_factor` of 0 there is no grid. That tensor now gets all that was sent. Under other settings such a tensor is still rounded to zeros.

**Other ways.** A step for each tensor would mend every setting, but changes receipts, sums and the kernel. A finer grid from the last mean cannot tell a tensor that was rounded away from an unused expert. Neither was built.

**Cost.** Under those settings sums keep about 15 bits of each update in place of 5, so commits are larger. It was not measured.

**Test.** `test_a_plain_mean_keeps_a_tensor_that_is_a_thousand_times_quieter_than_the_rest`, in `tests/learning/test_grid.py`.

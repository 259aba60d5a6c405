# The grid dropped a quiet tensor

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** Under the manual's settings for a plain mean, a tensor whose made-up deltas were a thousandth of its neighbour's did not move in 12 rounds.

**Cause.** Packed updates are rounded to one step for the whole layer, a 16th to a 32nd of its typical value. That is a median, so it ignores a tensor with under half of the values.

**Fix.** Under `mean` with a `clip_factor` of 0 there is no grid. Under other settings the layer's typical value is now at most 8 times any tensor's own in the last mean.
A tensor's own is the median of its values that are not 0, times their share. So one that was rounded away asks for the finest grid, and the next mean shows its true size. Receipts, sums and the kernel are as they were.

**What is left.** The grid follows the last step. A tensor is still rounded away in a layer's first step, or in the one in which it falls quiet. And no update keeps values under about 2^-15 of its own root mean square.

**Tries.** We first mended only the plain mean, because the last mean cannot tell a tensor that was rounded away from an unused expert. It need not: the wrong guess costs only bytes.
Without the share, a tensor 300 times quieter kept a few values, looked loud, and got 73% of its second round. A step for each tensor would change receipts and makers' checkers, and was not built.

**Cost.** A plain mean, and a layer with a tensor that no phone trains, keep about 15 bits of each update in place of 5, so commits are larger. That was not measured, nor the close's 1,024 more reads for each tensor.
On one real gradient each of distilgpt2 and two small stand-ins, no layer's grid became finer by over 0.1 bits.

**Tests.** `test_a_plain_mean_keeps_a_tensor_that_is_a_thousand_times_quieter_than_the_rest` and `test_from_the_second_round_on_the_grid_keeps_a_small_tensor_that_is_far_quieter_than_the_rest`, in `tests/learning/test_grid.py`.

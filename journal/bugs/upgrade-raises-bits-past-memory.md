# An upgrade raises the masks' bits past memory

**Found by.** A model testing the new masks.

**How it shows.** 16 makers and 8 layers of 800,000 values were served with `memory_gb=1` under 0.5.0. After the upgrade the aggregator warned, and from its next restart stayed out for want of 1.1, in 2 runs of 2.

**Cause.** Sums of 8 bits now take 12, and only a change of settings checks for room.

**How bad.** Rounds stop at a later restart, until `memory_gb` is raised.

**Fix.** The least plan counts sums at the bits that the operator set. The cells that further bits add lie where a round's full cells do: in spare memory, which the plan sets aside early if it can, and else in scratch files under their checks. A masked log is also planned by the round's largest body, and no longer at 16 bits.

**Test.** `tests/simulation/test_memory_plan.py::test_bits_that_a_round_takes_beyond_its_setting_need_no_more_memory`. The finder's script, from a real 0.5.0, now ends with the aggregator serving.

**Cost.** Such a cluster folds up to a third of its cells through files until `memory_gb` is raised. That was not timed.

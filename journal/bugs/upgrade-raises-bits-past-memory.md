# An upgrade raises the masks' bits past memory (open)

**Found by.** A model testing the new masks.

**How it shows.** 16 makers and 8 layers of 800,000 values were served with `memory_gb=1` under 0.5.0. After the upgrade the aggregator warned, and from its next restart stayed out for want of 1.1, in 2 runs of 2.

**Cause.** Sums of 8 bits now take 12, and only a change of settings checks for room.

**How bad.** Rounds stop at a later restart, until `memory_gb` is raised.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/upgrades/upgrade_raises_bits_past_memory.py`, an expected failure.

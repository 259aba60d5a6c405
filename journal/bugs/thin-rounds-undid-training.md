# Thin rounds undid training

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** After 100 rounds of 90 phones, 60 rounds of six took the shipped loss from 2.222 to 2.248.

**Cause.** The floor stayed at the rate that full rounds had found, so six phones' noise took steps as long as ninety's.

**Fix.** A pace keeps the size of the rounds that its anchor was found in. In rounds under 80% of that, the floor falls as the square root of the size, unless a block still has 160 phones. The same case now stays at 2.219.

**Other ways.** In one process, one seed each. The shipped loss was 2.213 at round 100, when the rounds shrank.

| Floor | Six phones, at rounds 160 and 260 | 18 phones |
|---|---|---|
| Unchanged | 2.239, 2.216 | 2.197, 2.154 |
| In proportion, under half the size | 2.212, 2.200 | 2.196, 2.163 |
| **As the square root** | 2.216, 2.198 | 2.195, 2.159 |

**Cost.** A lasting fall from 90 phones to 18 ends 0.005 behind. The rate sinks by feedback, so the first ten rounds of six phones still lose 0.015. An anchor of 0.5.0 takes the size of its first round after the upgrade.

**Test.** `test_the_floor_is_lower_for_as_long_as_rounds_are_thinner_than_in_the_search`, in `tests/learning/test_changes.py`.

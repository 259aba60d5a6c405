# A revert forgot that a maker was split

**Found by** a model recording requests under faults.

**How it showed.** After a `revert` to a version from before a hostile phone struck, that phone spoiled all of its maker's round again: 24 updates of 24 in the test, where a split loses 3.

**Cause.** Splits are in the learning state, and a revert takes the older version's state, since damage may have reached its clips and rates.

**Fix.** If the round has splits, the version gets the older state with those splits. The same holds when a model takes another's weights. A restore still brings back the splits of its backup, which can cost a maker one round.

**Test.** `test_a_revert_to_a_version_from_before_the_attack_keeps_the_split`, in `tests/simulation/test_hostile_phones.py`.

**Cost.** One more small blob in such a revert.

# A tiny `return_rate` stopped every aggregator

**Found by.** A model testing the aggregators' core.

**How it showed.** With `return_rate=1e-308` every aggregator exited with `OverflowError` when the next round opened, and again after each restart.

**Cause.** `timetable.missing` took the ceiling of an infinite quotient, inside the beat.

**Fix.** It asks for at most 10^10 phones. Refusing the setting would not have helped a round that has it stored.

**Test.** `tests/aggregator/test_timetable.py`: `test_the_smallest_return_rate_asks_for_a_finite_number_of_phones`.

**Cost.** None.

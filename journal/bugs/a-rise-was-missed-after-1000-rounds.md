# The warning of a rise was forgotten after 1,000 rounds

**Found by.** A model testing learning and exports.

**How it showed.** The loss was best at version 3, level until 1,003, and then a nat higher for good. `status` never warned.

**Cause.** A maker's whole trend was dropped when its best level was 1,000 rounds old, so the next point was the new best however high.

**Fix.** A trend also keeps the later levels that will become the best, one for every 50 rounds, and only the expired level is dropped.

**Test.** `test_a_rise_is_an_alarm_when_the_best_level_has_just_been_forgotten`, in `tests/learning/test_scoring.py`.

**Cost.** Up to 21 levels for each maker in a round's scores file. A level can be forgotten up to 50 rounds early. A trend that 0.3.0 stored has later levels only from the upgrade on.

# A cautious start raised every floor for good

**Found by.** A model testing the learning rule on real servers.

**How it showed.** After 100 rounds with `learning.rate=0.1`, the default of 1 took the shipped loss from 2.32 to 2.71. Rates stayed ten times too high.

**Cause.** The search made up for the setting, and its anchor was stored without it.

**Fix.** A pace notes the setting that it makes up for. When the setting moves from there towards 1, `rates.suited` converts the rate and the anchor, so no step changes. The case now ends at 2.21, and never rises.

**Test.** `test_a_learning_rate_that_the_search_made_up_for_leaves_no_mark` in `tests/learning/test_unequal_makers.py`.

**Cost.** One new field in a pace, from ledger format 8. A cluster that is upgraded takes its setting of that day for its search's.

**Tries.** Storing the rate that was really taken, and nothing else, would leave the setting no effect on the floor. But the manual offers a value under 1 to calm a trained model.

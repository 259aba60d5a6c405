# The few phones that reach the low layers missed rounds

**Found by.** A model running the model of admission.

**How it showed.** With 18 to 26 such phones among 20,000, and 8 needed, 4 to 7 of 62 rounds left a layer below Q.

**Cause.** They were told to come back in a half to one and a half rounds. So each skipped some rounds, or came in the last third of one, when nobody is invited. Only about 60% were counted.

**Fix.** They are told a third of that. In three seeds only rounds 1 to 3 then starved a layer. Only 8 to 11 of those phones had ever checked in by the end of the third, and [some had been sent away](a-new-aggregator-sent-rare-phones-away.md).

**Test.** `test_one_phone_in_a_thousand_keeps_the_low_layers_fed_from_the_third_round`, in `tests/simulation/test_recall.py`.

**Cost.** About ten times Q phones at most check in three times a round, and not once.

**Tries and wrong guesses.** The test's first reason blamed only the start, when rare phones have not yet come by themselves. Counting them round by round showed misses as late as round 57.

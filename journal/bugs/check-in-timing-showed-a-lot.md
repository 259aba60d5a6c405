# The time of a forged check-in showed a phone's lot and its visit

**Found by.** A model reading the admission code.

**How it showed.** By reading, and then by counting: a token with a wrong signature was checked, which takes 0.17 ms, only if the name in it had won its lot, had come before its time, or was in the census. Many timed tries would show that.

**Cause.** The unchecked name chose which tokens were worth checking.

**Fix.** The name has no say until its token is proven. An aggregator checks every token, up to 500 a second. Beyond that it checks those that win a draw on the token's own bytes, with the same chance as a place, and turns the rest away. That chance already rises while places stay empty, so a flood cannot starve a round. The census still checks the few names that a keyed hash picks, which says nothing of their lot or past.

**What did not work.** Checking every signature was rejected at first, because at 5,000 check-ins a second it takes 0.8 of the event loop. The mistake was to think that the only other choice was by name. Holding answers back to a fixed time was dropped on paper: a second request would show how long the loop was busy.

**Test.** `test_a_forged_check_in_takes_the_same_work_whatever_the_names_lot_and_past` in `tests/simulation/test_check_in.py`. The test after it fills a round with no time left for checks.

**Cost.** In the simulation, with real signatures and a goal of 100, deciding a check-in took 257 and 272 µs at 30 a second, from 190 and 192. At 5,000 a second it took 61 and 64 µs, from 33 and 35. Above 500 a second, a phone with a winning lot may be turned away unchecked.

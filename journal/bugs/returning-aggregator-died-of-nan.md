# An aggregator that came back in mid-round died of a NaN

**Found by.** Two models, one stressing the servers and one testing the aggregators' core.

**How it showed.** An aggregator that was restarted or thawed in the second half of a round exited within seconds with `cannot convert float NaN to integer`. It took `invite_s=0` and trips of about 85 s, or a freeze from before the round opened.

**Cause.** The process dated the round's invitations at the moment that it heard of them. `median_trip_s` corrects the mean trip by those ages, and with ages of a fiftieth of the trip it swung to exactly 0. `still_busy` then divided an age of 0 by it.

**Fix.** Any process that first sees a round late now spreads its earlier invitations over the past, and with `invite_s=0` over `phone_s`. Ages that are all shorter than the mean trip correct nothing, and the correction stays between 0.9 and 10.

**Test.** `tests/aggregator/test_timetable.py`: `test_invitations_that_were_heard_of_late_give_a_sane_trip`.

**Cost.** A thawed aggregator offers one place a window for its first three windows, as a restarted one already did.

# A round behind a jammed CDN kept inviting, and stayed open

**Found by.** The model of admission, when its rules were written.

**How it showed.** With a tenth of the CDN that it needed, a round counted 5% to 20% of what the CDN carried. After a calm round it stayed open for 19 minutes with lean files, and was once recorded at 40.

**Cause.** Until some phone had come back, any invitation older than `phone_s` was taken for a vanished phone and replaced. Past the deadline, those invited earlier were not counted as at work at all. Each replacement lengthened the jam.

**Fix.** Behind a CDN, while no layer has its quorum, a phone counts as at work for a whole `deadline_s`, whenever it was invited. In the model such rounds now close on time and count 65% to 81% of what the CDN carries, though one of three seeds at 5,000 phones counted 16%. With float32 files they take 14 minutes.

**Test.** `tests/simulation/test_capacity.py`: `test_behind_a_cdn_with_a_tenth_of_what_is_needed_a_round_closes_on_time`.

**Cost.** If a CDN fails outright, the first phones are replaced after `deadline_s` and not `phone_s`, which was [later bounded](cdn-outage-stalls-the-round.md). With a twentieth of the CDN after a calm round, a round still takes 25 minutes, or 50 with float32 files, since the first flight alone jams it.

# After a short outage of the CDN, nobody was invited until the deadline

**Found by** a model trying to break the aggregator's fixes.

**How it showed.** With `deadline_s=3600` and `phone_s=5`, 48 phones were invited and gave up, and no more were.

**Cause.** To spare a jammed CDN, a first flight had just been given until the deadline to come back.

**Fix.** It has at most ten times `phone_s`.

**Test.** `tests/simulation/test_cdn_outage.py`.

**Cost.** A jam that lasts longer than that gets a second flight.

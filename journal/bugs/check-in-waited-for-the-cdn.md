# A check-in waited ten minutes for the CDN

**Found by.** A model testing the phones after the first fixes.

**How it showed.** With sound aggregators and a CDN that answered 503, neither `check_in` nor `latest` returned in 45 s, and `next_check_in_at` stayed 0.

**Cause.** The fix of [the unsigned version number](unsigned-number-shut-a-phone-out.md) made both calls fetch the manifest, since only its signature vouches for the number.
They asked only the CDN, and an invitation had a download's patience. The Java phone did the same, with 30 attempts inside each of 30.

**Fix.** Each attempt at a manifest gives the CDN `first_s`, and then asks the aggregator, which sends a file so small however busy its downloads are. An invitation's manifest has a small call's patience again, and only once:
the first form of this fix spent it anew on each aggregator, and did not fall back from a CDN that had cached `not_found`.
A model that tried to break it found two more holes. A CDN's error page with no length was kept as the manifest's start, so each source now has a buffer of its own. And the Java phone's 4 s ended with the CDN's headers.
If a front end refuses files, the attempt counts as the CDN's failure, so that such a phone still waits out a hiccup.
Two other ways were weighed. Returning the answer unchecked brings the older bug back. Always asking the aggregators takes every phone's `latest` past the CDN.

**Test.** `test_check_in_and_latest_answer_while_the_cdn_is_down` in `tests/client/test_cdn.py`, with a CDN that is busy, silent, trickling, spoiling, forgetful or apologising, and `test_a_call_waits_only_once_for_a_manifest_that_no_server_has` in `test_answers.py`. The Java phone's CDN in `tests/trust/test_java.py` now answers for a manifest with an endless page. That file's last test, of a phone built with three attempts, shows that it does not check in again once the manifest has used them.

**Cost.** While a CDN is down, aggregators send one manifest to each phone that is invited or sees a new version. A silent CDN adds 4 s to such a call.

**Since.** The Java phone and its tests went in `5f68bad1`, when the phone library took its place.

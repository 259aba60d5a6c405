# An answer that trickled held a phone for good

**Found by.** A model testing the phone library.

**How it showed.** A CDN that sent a byte twice a second held either client for as long as the file lasted. So did the body of a refusal, a receipt in the library, and in Python a head or compressed blocks that hold nothing.

**Cause.** The only limit was on silence, and each byte started it again. Only sealed places had a least rate.

**Fix.** A download's head has a limit, and its body must bring 16 KiB in each `idle_s` of 30 s, which was already the measure of an attempt's progress. A receipt's body does not start its limit again.

**Test.** `tests/client/test_cdn.py::test_a_cdn_that_trickles_is_given_up` and `tests/phone/test_turns.py::test_it_leaves_an_answer_that_trickles`.

**Cost.** A link of under 550 bytes a second for each connection counts as down. A CDN just above that can still hold a phone for 19 hours over 37 MB. A higher floor would shut out throttled phones, and falling back on the aggregators would bring them a whole round's downloads.

# Two tests failed on a slow host

**Found by** CI, in one run on a host that took a quarter of the cores' time. Neither failure was the product's.

**`test_a_private_turn_looks_the_same_whatever_the_text`** compares what a server sees of fifteen turns, and the last four differed from the first. It compared the tickets' lengths. A ticket holds the time of its invitation, so from the round's 100th second that test's tickets are 265 characters and not 261.
We checked those lengths on a quick run's tickets. The failed run kept no record of its own. The server chooses a ticket before the phone reads any text. The observer now takes the length of each ticket with that time set to 0, and still compares everything else.

**`test_slow_uploads_beyond_the_scratch_budget_are_told_to_try_again`** began four silent uploads, with scratch room for three. Each went to a file only as it timed out. An upload that has ended gives its room to the next, so the fourth was refused only if it came within the few milliseconds in which the first was still writing.
The uploads now trickle until one is answered, so three really hold their room. The assertions are unchanged.

**A third failed in the next run:** `test_an_upload_that_is_cut_before_the_server_wakes_resumes`. It waits until the server has accepted a silent connection, and then pauses the server. But that server closes a connection after 3 s of silence, and listing a busy machine's sockets is slow. The test found its connection gone, and left the server paused, which failed 15 more.
It now looks again once the server is paused, takes a new connection if that one has gone, and always resumes the server.

# The test of a crowd passed by luck

**Found by.** A model running the suite on free-threaded Python 3.14. The test failed once, its output was lost, and it then passed 77 times.

**How it showed.** It passed 20 more times there, each in a new process. Repeated within one process it failed on the third try: the last of 300 silent connections was not closed in 20 s.
That crowd had connected in 32 ms, and the two that passed in 98 and 162 ms.

**Cause.** The test was wrong, and threads had no part in it. It took the last connection that it made for one past the server's limit. But the listener has `TCP_DEFER_ACCEPT`, so the kernel
hands over a silent connection only when its timer fires, about a second later, and not in the order that they came. On a bare socket the last of 300 was accepted anywhere from first to 294th.
With a crowd that connects all at once, the old assertion failed 6 times in 12 on Python 3.11, with its GIL.

**Fix.** The test waits until the server has closed 76 of the crowd, whichever they are. That is as many as are past the limit, so it asks more than before. The crowd now comes all at once.

**Test.** `test_a_crowd_of_connections_leaves_descriptors_for_the_uploads_under_way` in `tests/aggregator/test_limits.py`.

**Cost.** None.

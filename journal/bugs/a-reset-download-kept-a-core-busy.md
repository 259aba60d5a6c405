# A download that was reset kept a core busy

**Found by.** A model profiling a paced round.

**How it showed.** The benchmark counted 12 core-s of downloads, and `perf` 19. The other 6 came after the round's end, when the simulated phones had gone: one thread spun through `setsockopt` and `epoll_wait` until the server
was stopped. Any phone that stops reading over TLS and then hangs up does the same, for up to `idle_s`, which is 30 s. So could a stranger, again and again. No answer changed.

**Cause.** A link asks the kernel how much room its socket has, and seals nothing if there is none. A connection that was reset or shut down still counts its unsent bytes, so there was never room, and never a send to report
the error. But such a socket is always ready, so the lane tried again at once.

**Fix.** Before a link waits for room it sends no bytes, which fails if the connection has ended.

**Test.** `tests/support/test_hostile_peers.py`: `test_a_download_that_has_filled_its_socket_ends_with_its_connection`.

**Cost.** One more system call in a step that makes about twenty.

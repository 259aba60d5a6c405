# A line between two servers filled both ways, and check-ins stopped for a minute

**Found by** the first full-length run of 200,000 phones over 32 placed models, on one machine. No release had it.

**How it showed.** After four minutes almost no receipt came for 60 s, with no fence and no fault. The round counted 166,600 phones, and its slowest 1% waited 91 s. The only trace was `the link is in use`, from a timer.

**Cause.** The line that passes check-ins on was built on the phones' kind of connection. When a write does not fit in the socket, that kind hands the socket to a thread, and reads nothing until the write is done. That suits a phone, which sends or receives but never both.
On a line both ends write. After one stall, each end waited for the other to read, until the 30 s limit on an idle transfer. The timer that should have ended a silent line failed too, since it tried to read a socket that a thread had.
Asks whose callers had given up also held no place, so nothing bounded the backlog that filled the socket.

**Fix.** A line now keeps its socket on the event loop, and reads whether or not its writes are stuck. An ask holds one of its model's 512 places until it is answered.

**Test.** `tests/aggregator/test_lines.py`. It was written against the new code, so it was never seen to fail on the old.

**Lesson.** Every test of placement had passed, and so had a run of 200 s at the same rate. Only the full length was long enough to meet a stall.

# An error page wiped a cut download

**Found by.** A model testing the phones.

**How it showed.** A filter answered sealed requests with a page of status 200. After ten jobs of 3 MB, neither client had an 8 MB release. An answer of 40 MB filled the disk, and the call was `disk` with no try at `files_url`.

**Cause.** A 200 restarted the file before any byte was seen. The fallback caught no failure of the disk.

**Fix.** From any source, an answer that states another size is refused unread, and one that starts too early is read past, unless it is from `files_url` and states the right size. Never rewinding was tried first: behind a server that ignores `Range`, a false start then cost a whole pass, and `test_killed_app.py` failed. Whatever a sealed place does, the start from before it stays. A full disk falls back like any other failure.

**Test.** The scene `no_false_answer_costs_the_start_of_a_file`, which both clients replay.

**Cost.** A forged answer that is cut off is still kept. The hash finds it, and the file starts again.

# An upload that met a full scratch disk lost its start, though room was made

**Found by.** A lead of a model trying to break the aggregator's fixes.

**How it showed.** A phone resumed onto a disk that cut uploads had filled. Those were dropped, and so was its own: it was told `overloaded`, and had to send everything again.

**Cause.** The failed write made room for the next upload, and was not tried again.

**Fix.** It runs once more when the dropped files have been closed. Only a second failure is held against the disk.

**Test.** `tests/aggregator/test_full_scratch.py`: `test_an_upload_that_resumes_onto_a_full_disk_keeps_its_start_and_ends`.

**Cost.** None known.

**Tries and wrong guesses.** The guess was that such a phone parks its file again, and keeps the disk full. It does not: a file whose write failed holds nothing.

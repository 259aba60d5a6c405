# A vanished folder passed the scrub

**Found by.** Two models apart, one following leads and one testing with real disks.

**How it showed.** A version's folder was removed under each running node in turn. All said `ready`, and the version was gone.

**Cause.** The scrub went by the disk's own listing.

**Fix.** Each scrub has every folder that the ledger needs compared, and so does a read that misses a version's file. Each sweep looks for the live pieces that the node has vouched for, and copies a blob whose piece is gone.

**Test.** In `tests/storage/test_holding.py`: `test_the_scrub_misses_a_folder_and_a_sum_that_have_vanished` and `test_a_read_misses_a_file_that_has_vanished`.

**Cost.** One query of the catalogue in each scrub, and a pass over at most 50,000 names in each sweep.

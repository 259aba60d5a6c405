# After a power cut on full disks, no retention could be set

**Found by.** A model testing with real disks, as part of [the overrun of the reserve](blobs-overran-the-reserve.md). The model that fixed that showed it without the overrun.

**How it showed.** Three disks had 30 MiB free, and every node was killed. Each then said `etcd needs 140 MiB to start`, and the manual's remedy needs the ledger.

**Cause.** The node asked for room for two log files, though it had one already, and etcd had left the next behind unused.

**Fix.** The unused file is deleted, and a member that has a log asks for 76 MiB. So a disk that had 12 MiB free when the power went is enough.

**Test.** In `tests/storage/test_holding.py`: `test_the_ledger_starts_after_a_power_cut_on_a_disk_that_it_had_nearly_filled`. On real nodes the ledger then started, and a retention took the free space to 248 MiB. That run had too few versions to reach the 256 of `ready`.

**Cost.** Below 12 MiB, space must still be freed by hand.

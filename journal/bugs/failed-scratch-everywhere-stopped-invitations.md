# A read-only scratch disk on every aggregator stopped all invitations

**Found by.** A model trying to break the aggregator's fixes.

**How it showed.** After one cut upload on each aggregator, every check-in was `unavailable` until the disks were mended, though prompt uploads were still counted.

**Cause.** A server with a failed scratch disk sent phones to another, without asking whether there was one.

**Fix.** It invites unless another's beat shows no trouble. It is still unready, and `status` still names the disk.

**Test.** `tests/simulation/test_planted_errors.py`: `test_a_failed_scratch_disk_stops_invitations_only_while_another_server_is_well`.

**Cost.** Phones that are too slow for memory are invited, and told `overloaded` when they upload.

# The reader of etcd's log counted a member that etcd had refused

**Found by.** A model that compared the product with etcd's source, on a real etcd and no node. No harm to a cluster was shown.

**How it showed.** Two learners were added, as by two nodes that return at once, and etcd refused the second. etcd listed two members and the reader three. After a start as the only voter, the reader's count of removals was one too high until the next snapshot, and then fell. Starts compare those counts.

**Cause.** etcd commits a change of members, and checks it only as it applies it. `roll.py` took every addition in the log for applied.

**Fix.** The reader passes over a second learner, and over an addition whose URL a member already has, as etcd does.

**Test.** `tests/storage/test_reading_as_etcd.py`: `test_an_addition_that_etcd_refused_is_no_member`.

**Cost.** None.

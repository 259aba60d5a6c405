# A restore gave a removed key holder its seat back

**Found by** a model trying to break [the rule of history](../whose-word-counts.md).

**How it showed.** The operator replaced one key holder with another, and took a backup. A rescue from an older disk came next, and a timed backup of that cluster. The good backup was then restored, and came back with the removed holder and without the new one.

**Cause.** A backup counted against a holder's key only if it seated that name with other keys. One that had removed the name said nothing.

**Fix.** A backup that has holders counts against every key that it does not seat. So after a fork in the history, only holders that both lines have keep their seats.

**Test.** `test_a_cluster_that_went_back_gives_no_removed_holder_its_seat_again`, in `tests/operator/test_backup_words.py`.

**Cost.** The new holder stays out as well, and the operator must seat it again with `holders add`. The finder wanted it kept, so that script still reports a difference. But the two lines look alike: each lacks a holder that the other has, and either could be the removal.

# A replay fell to an aggregator that could not store

**Found by.** A lead of a model trying to break the aggregator's fixes.

**How it showed.** A dead aggregator's logs stayed until the close, which then had to replay them.

**Cause.** The replayer is chosen by its place among the members. One that cannot store had just been allowed to stay a member.

**Fix.** The leader also replays what falls to a member in trouble. Leaving such members out of the choice would not do, since only bookkeepers read every beat, and two that disagreed might both pass.

**Test.** `tests/simulation/test_log.py`: `test_a_log_is_replayed_before_the_close_though_a_survivor_cannot_store`.

**Cost.** If the trouble is only a scratch disk, two replay the same logs and one result is dropped.

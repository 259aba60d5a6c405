# A refusal for room was taken for a failed disk

**Found by** a model reviewing the design, by reading.

**How it showed.** One model's commit did not fit beside the room kept for versions. The node was then not ready for 10 s, and writers passed it over. Aggregators counted it as unable to write, for every model. The deletions that rode on the refused write were lost until the next sweep. A small write of another model was refused too, if it had shared the request. So was the trial write by which an aggregator shows that it can store.

**Cause.** The refusal was an `OSError` like any other, from the disk to the aggregator.

**Fix.** A node raises `Refused`, stays ready, and says for 30 s that it refuses writes. Before it refuses, it makes the write's deletions and drops its spare files. A writer raises `NoRoom`, goes on trusting the node, and keeps the names of any deletions that failed. Writes that shared a request are tried again alone. A close that gets `NoRoom` waits, and does not retire. Trial writes may use the kept room. The status and the words on the wire are those of 0.7.0, so either release understands the other.

**Test.** `tests/storage/test_kept_room.py`.

**Cost.** Each commit still tries a node that is full, and that refusal costs a connection. An aggregator whose commit is refused for 15 s still retires, since that is the only way to take an update out of a live sum.

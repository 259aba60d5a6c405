# A masked close passed `memory_gb` beside failed scratch disks

**Found by** a model reading the memory plan against the manual. [The first fixes](aggregators-passed-memory-gb.md) left it.

**How it showed.** By arithmetic. A round of 200,000 full-size phones has about 23 GB of cells, so a gigabyte or more for one layer, and a reducer works on up to twelve layers at once.

**Cause.** A reducer kept every aggregator's cells of a layer until it had opened them all. What had no room in the pool went to files, and without files it took fresh memory. Even with a sound disk, cells could fill the whole pool and push the layers' steps out of it.

**Fix.** The plan now gives fetched shares their own part of the pool. Beyond that, the spare memory and the files, a request for room fails with `NoRoom`.

- A peer's answer that finds no room, on either side, is a failed call. The reducer then turns to storage, as it always has.
- A stored part that finds no room is not kept. The reducer reads it once more to check its cells, and then again for each eight buckets that need it. One last pass gives the hash of the total.

An earlier attempt had stopped at asking peers for one bucket at a time, which needs a new message. That was the wrong place to look: storage has every committed cell already.

**Test.** `tests/simulation/test_closes_without_room.py`. With room for no cell or for eight, the old reducers kept 36. The versions are checked against the phones' bodies, with and without logs and under a budget.

With real processes, we ran `layerfold bench --masked --lean --tls --phones 2000 --senders 40 --processes 2 --aggregators 3 --aggregator-set memory_gb=2.6 --set masks.most_phones=30`, and replaced the scratch folder with a file at 1,700 phones. Each is one verified run on five cores of a busy machine.

| | Before | After |
|---|---|---|
| The largest aggregator's anonymous memory until then, GB | 0.81 | 0.82 |
| From then to the end, GB | 1.54 | 1.12 |
| The close, s | 7.8 | 15.8 |

So this round was too small to pass its bound. It shows that the path works, and what it costs.

**Cost.** Only such a close is slower. A part holds up to a sixteenth of one aggregator's cells of a layer, of mixed makers, so a large round reads each many times. That was not timed. A part is read whole, and the plan has room for parts of about five cells. A larger one comes from the rest of the pool.

# Shares stayed on holders' disks after their round

**Found by** a model testing masked rounds and key holders.

**How it showed.** After `models delete`, seven holders still had the last round's shares in `data_dir/heard`, three rounds of another model later. Five such disks give each phone's key.

**Cause.** Only `finish` dropped a round's shares, and it was sent once, when the next round opened. The sweep of old files spared every round that was still in memory, and ran only when a new round came.

**Fix.** Aggregators send `finish` when a model is deleted. A holder that missed one drops a model's earlier rounds when it is asked to keep a later one's key. It also sweeps every few seconds, and drops whatever nobody has used for a day.

**Test.** `tests/holder/test_sweeping.py`.

**Cost.** A round that is paused for over a day has its envelopes sent again in its close.

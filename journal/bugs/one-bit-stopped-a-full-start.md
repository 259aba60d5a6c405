# One flipped bit in one database kept every node from starting

- **Found by** a model testing the ledger, with power cuts and real disks.
- **How it showed.** After a power cut, the node with the best log had one wrong bit in a page of etcd's database. Its etcd was started over 60 times in 150 s, and the two sound nodes waited for it.
  Another bit made etcd take all memory, and that node was not replaced even beside a sound majority. 0.3.0 passed the first case.
- **Cause.** Since [a read-only disk counted as empty](read-only-disk-counted-as-empty.md), a log gives up its place only if etcd's last words blame the folder. Go's dump had pushed the telling line out of the 200 that were kept.
  A lack of memory, a signal and a hang never blamed the folder.
- **Fix.** The first line of a dump is kept. And after any failed or hung start, the node walks the database's tree itself (`node/etcd/database.py`): pages, their elements' places and the order of their keys.
  Damage there marks the folder as broken, however etcd ended. A file that cannot be read still counts as down.
- **Not taken:** letting any member that keeps failing give up its place. A sound disk on a sick machine may hold the only copy of a write, since another disk may be old.
- **Tests.** `test_a_damaged_database_gives_up_its_place_however_etcd_ends`, `test_a_flipped_bit_in_the_tree_of_a_database_is_found` and `test_the_cause_of_a_long_crash_dump_is_kept`, in `tests/storage/test_sound_nodes.py`.
- **Cost.** The database is read once more after each failed start. A hang is noticed after 60 s.

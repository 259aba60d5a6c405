# A failed `fsync` left a hole in etcd's log

- **Found by** a model testing what lies outside the programs: disks, power and the network. It showed in 11 runs of 13.
- **How it showed.** Each node's thinly provisioned disk was full for a moment, one node at a time, with every node ready in between. After a later power
  cut, 99 to 302 receipts were in no round's record, and once `latest` went back.
- **Cause.** etcd exits on a failed `fsync`, and the node started it again on the same folder. Linux keeps the pages that it could not write, and marks
  them clean. So etcd read a whole log from the cache, appended after the hole, and voted. After the power cut its log ended at the hole.
- **Fix.** Before every start, a node syncs each file of etcd's folder and drops it from the cache (`node/page_cache.py`). etcd then finds the hole at
  once, where it is only a torn end that nobody was told of. SQLite's files get the same.
- **Not taken:** refilling a member after a failed sync. The node would have to remember the failure on the disk that has just failed, and a fault on all
  disks at once would leave no log. Rewriting the files would cost gigabytes at each start.
- **Tests.** `test_a_log_is_read_as_the_disk_has_it_and_not_as_the_cache_does` changes a loop device's file behind the cache, where it may mount one.
  `test_the_cache_is_dropped_for_every_file_of_the_folder_after_a_sync` runs anywhere. Both are in `tests/storage/test_sound_nodes.py`.
- **Cost.** etcd reads its database from the disk at each start. Linux keeps a page that another program has mapped at that moment.

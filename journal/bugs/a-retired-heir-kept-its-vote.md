# A retired heir kept its vote

- **Found by** a model testing the storage nodes.
- **How it showed.** A replacement under one name was cut short when the new host died. The advised `nodes retire` gave up with "etcd still lists storage-2", and the next full restart never ended.
- **Cause.** etcd knows a renamed node by its old name for a while, so the member `storage-2` passed for the listed `storage-2.leaving`. etcd kept four voters, and the rule started two.
- **Fix.** The old name stands for the leaver only while no member has the new one. The heir is added only after that, so this is exact. The nodes' upkeep now removes such a voter from a cluster that already has one.
- **Not taken.** Matching by address. etcd's ports are settings of each node, so a dead node's cannot be known from the list.
- **Test.** `test_a_dead_heir_that_is_retired_leaves_etcd_too`, in `tests/storage/test_sound_majority.py`.
- **Cost.** None.

# A node's reader believed what etcd ignores

- **Found by** a model that compared the node's readers with etcd's source, and then with a real member's folder.
- **How it showed.** With a later snapshot's file in the folder, the node said that its log ended at entry 505. etcd went on from 156. These positions rank the logs when a ledger starts or is rescued, so a short log could pass for the best. No cluster was seen to lose a write.
- **Cause.** There were three readers of the log's end, and each had its own idea of what counts. etcd writes a snapshot's file, then its record in the log, and then the state that commits it. At a start it loads only a snapshot that has all three.
- **The kind.** A test that starts a real etcd on each folder, and reads where that says its log ends, showed six more:

  | In the folder | What the node did |
  |---|---|
  | A snapshot's file and record, not yet committed | Reported the snapshot's position. A rescue then committed it, and etcd did not come up. |
  | The same, once the reader was mended | The rescued history grew past the ignored snapshot, which made it one that etcd would load, with the members of the history that was left. |
  | A torn entry whose head had reached the disk | Counted that entry. Any power cut can leave one, so this was the likeliest. |
  | A file such as `kept.wal` beside the log | Failed to read who votes, or took it for the newest log |
  | An ignored snapshot beside a damaged one | The scrub checked the ignored one, and missed the damage. |
  | The database that came with an ignored snapshot | Took its records as a sign that the log knew the cluster's newer nodes |

- **Fix.** `wal.py` has one list of the log's files, one reader of its end and one list of the snapshots that etcd would load. A rescue deletes the other snapshots' files.
- **Test.** `tests/storage/test_reading_as_etcd.py`. Two tests that made a log unreadable with a folder called `z.wal` now give it a log's name, since etcd would pass over the other.
- **Cost.** To find its snapshot, a node reads the log's newest file once more, when it starts and at each scrub.

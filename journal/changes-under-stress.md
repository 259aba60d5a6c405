# Changing the nodes under TLS, wrong clocks and full disks

A model that tested the storage nodes had changed them only over plain HTTP, with right clocks and room on every disk. `experiments/changes_under_stress.py` tries the rest, on three nodes from `certs` with etcd 3.5.30, while three phones upload. At the end it kills one more node, restarts the aggregator, and fetches every receipt and version again.

| Case | What happened |
|---|---|
| A newcomer of another authority, or with another host's certificate | The command refused, with the TLS error. Once the files were right it worked, with no restart. |
| Half a certificate on a node that stays | The replacement finished. |
| A dead node replaced, and then the ledger moved | Both finished. |
| A newcomer two days behind or three years ahead | Refused, since no certificate is valid then. Its log says why. |
| Nodes from 12 hours behind to 300 days ahead, and the operator two hours off | Both replacements finished. |
| A newcomer with no room for etcd, or none for blobs | The command stopped and named the disk. With room, the same command finished. |
| A node that stays, or the one that leaves, full to the last byte | The replacement finished. |

| Set | Whole runs | Receipts | Lost | Longest gap between receipts |
|---|---|---|---|---|
| TLS | 2 | 174 | 0 | 3.1 s |
| Clocks | 2 | 145 | 0 | 2.7 s |
| Disks | 2 | 236 | 0 | 2.7 s |

Nothing in the product was changed for these. Two earlier runs of the clocks stalled through the script's own fault: under libfaketime Python's `sleep` fails, so a newcomer did not start, and the script went on to kill a majority. A first run of each set ended at the final look-up, which used the wrong kind of digest.

Not tried: a wrong clock in etcd itself, which libfaketime cannot reach, a clock that jumps during a change, and real power cuts. With three of four clocks wrong, `status` blamed the right one too, since it goes by the median.

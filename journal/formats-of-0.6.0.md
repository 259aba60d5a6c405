# What 0.6.0 stores and sends that 0.5.0 did not

**Problem.** The changelog said that there was no way back, but only the masked terms had a new format. So 0.5.0 [opened the rest, and dropped what it did not know](bugs/the-last-release-stripped-newer-data.md).

This list comes from comparing the fields of every record in the two sources.

| Where | What is new | Format |
|---|---|---|
| The ledger | Verdicts by content, declared spending, keys that are bound to the cluster, holders' certificates, dropped keys, relisted models and their tokenizers, and aggregators' room. More fields in kits, drawn terms, channels, releases, comparisons, commands, clocks and beats. | 5 to 6 |
| A backup | Those of the ledger's records that it keeps, and the deleted models. | 1 to 2 |
| A storage node's folder | Former voters, whether it is refilling or may vote, etcd's version, and blobs of declared spending. | 1 to 2 |
| A key holder's file | Which key each open round needs. | 1 to 2 |
| A masked round | Its terms, bodies, envelopes and commitments. | 1 to 2 |
| A manifest | `exported_as`, a layer's `age` and `keyed_hash`, and a round's `goal`, `fleet` and `least_phones`. | 1 |
| Receipts | Each layer's `check` and `recent_agreement`. | 2 |
| The learning state | Makers' rests and reversals, closed layers, and the pace's units. | 3 |
| A kit | The kinds of its tokens. | 1 |
| The phones' protocol | `terms_format`, `lacks_account`, `counted_in`, `overdue_s`, a turn report's `model`, and `/v1/deleted`. | 1 |
| Between servers, and to operators | More fields in greetings, requests, reports and status, `/v1/declared` and `/v1/etcd-id`. | 1 |
| A phone's folder | Marks of used text, a hash and a cluster on its turns, and more notes. | None |

**Not raised.** Phones of 0.5.0 must go on reading manifests and kits. Receipts and the learning state are reached only through a ledger or a backup, which are now refused.

**Not enough.** Raising only the node's folder would stop old storage nodes. But an old aggregator or command beside new nodes would still strip the settings.

**A phone's folder has no number to raise.** Both clients of 0.5.0 were given one of 0.6.0. Neither can read its saved turns, and the library then refused a new private turn and left that file alone. It sent the saved update, and dropped the newer notes: the times of check-ins, and the guard against a deleted model's release. It knows nothing of used text. So an app that goes back has 0.5.0's faults again, but gets no budget back. Notes that it could not read would make it start afresh, and forget which versions it had seen.

**The archives.** `make fixtures` writes 0.6.0's. They hold declared spending, open masked rounds, a verdict, a bound key, and both clients' marks of used text.

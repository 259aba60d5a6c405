# One new format of the ledger, for placement, voters and upgrades

## The problem

Three changes need new stored state: placing each model on a few aggregators, suspending a silent node's vote, and upgrading without a stop. Release 0.7.0 is meant to be the last that stops every server.
So whatever the *next* upgrade needs must already be in 0.7.0's format, and each of the three must fit in that one format. This entry fixes the shape before any of them is built. The last column says what exists.

Three kinds of bug were the commonest when the ledger last grew, and each row answers them:

1. A new record did not say how it is backed up, restored and rescued.
2. The first model doubled as the cluster.
3. A wait lived in one leader's memory.

## The format

| Record | Whose | Who writes it | What rests on it | After a restore or a rescue | Built |
|---|---|---|---|---|---|
| `live/traffic/ID` | A model's | That incarnation, with a beat | Only admission's hints and `status` | Deleted with the members | Yes |
| `live/overdue` | A model's | An inviting aggregator, and then the leader | How long a round waits for comparisons | It names a round, and numbers are never reused, so it means nothing | Yes |
| `server/NAME` | The cluster's | Each aggregator process, seldom | Only placement and the gate on upgrades | | No. The first model's members have its fields. |
| `placement` | The cluster's | The first model's leader, guarded by its revision | Only where phones are sent | No backup has it, and a rescue [deletes it](bugs/a-rescue-kept-the-table-of-placement.md). With none, every model is on every server. | As `live/placement` |
| `upgrade` | The cluster's | `init`, and the operator's command that finishes an upgrade | When the format rises, and who may read | A backup states its ledger's format. A rescue takes the highest that a node or a manifest shows. | As `format` |
| Suspended votes | | | | Nothing is stored in the ledger | |

**`server/NAME`** has what is true of a process and not of a model: its site, the address at which phones reach it, its memory, its load by model, and the newest format that it can write.
Today the first model's members stand for the cluster's servers. That ends with placement, since a server need not have the first model. The record is a hint. It has no fence, and no transaction that counts an update compares it.

**`placement`** maps each model's scope to the names of its servers and of its standby. It goes by scope and not by name, because a deleted model's name can be used again.
A server joins a model by the same transaction as today, and leaves by draining. So claims and fences stay the only guard of exactly-once, and two servers that disagree about the table only waste time.

**`upgrade`** holds the format that the operator has allowed. The rules for any release after 0.7.0:

1. A new release writes the previous format, with no new field, until that record allows its own. It refuses a setting that the previous release does not know, and says why. So the previous release never meets a field that it would drop, and going back is safe.
2. The command that writes the record refuses unless every `server/` record, and every node that answers, can write the new format. A silent node finds out when it returns, and stays out until it is upgraded.
3. Each model's format rises inside `publish`. A round then has one format and one arithmetic, so a replay stays exact.

**Suspended votes** need no record, against our first plan. etcd's own list of members already says who votes, and a node reads that list from its disk at a start. The suspended node stays in `live/storage`, so blobs keep their protection against any minority of all nodes.

**What was built differs.** [Placement](placement.md#the-table) needed no `server/NAME`: the first model's members have the site and the addresses, and the table is that model's `live/placement`.
Nor did [upgrades](rolling-upgrades.md#options), which keep the three rules above.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where placement is kept | In `live/models`, which every aggregator already polls | No. That record holds spent budgets and holds, which must outlast anything. A table that changes at each death does not belong in the same guarded write. |
| | Nowhere: a hash of the model's name over the live servers | No. It needs no record, but it cannot follow uneven loads, and every arrival of a server moves models in mid-round. |
| | **Its own record** | Chosen. |
| Unknown fields | Every record keeps and rewrites the fields that it does not know | No. Keeping a field is not obeying it: an old leader would carry a new privacy rule along, and ignore it. Rule 1 needs no such code. |
| When the format rises | At the first new aggregator's start, as up to 0.6.0 | Only for the step to 7, since 0.6.0 cannot run beside anything. |
| | **At `publish`, once the operator has said so** | Chosen. |

The rows of this table were reasoned, and not measured.

## The step from 6 to 7

The step still stops every server. But one new aggregator [can no longer take it by accident](bugs/one-new-aggregator-upgraded-the-cluster.md).

# A rescue begins with one voter

## The problem

In the first form of [the rescue](rescue-as-a-fact.md), emptied nodes started under their old identities and voted for the surviving log. So everything depended on the members that the surviving disk remembered,
while the start-up rule counted by the newest list of nodes. Where the two differed, the rescue hung. The empty node also had to announce the rescue to the others before it voted, and the one member that took no part had to be dropped afterwards.
That code was mended four times, and one pair of mends [let a rescue go unmarked](bugs/rescue-goes-unmarked.md). Four stalls were still open.

## The design

| Step | What holds afterwards |
|---|---|
| The rule finds fewer than half of the logs, and has the operator's word. Members that still run are stopped. | Every log is compared. |
| The best log notes `in_rescue` on its disk, commits all that it holds, and jumps 2²⁴ terms. | It never again starts beside the old logs, and no old member can outvote it. |
| etcd starts with `--force-new-cluster`. | Every other member is removed for good, whether it is dead, frozen or cut off. |
| That node marks the ledger, and only then says that it runs. | Nobody can join an unmarked ledger. |
| The others give up their logs, note `in_rescue`, and join as learners. | etcd's voters are the newest list's, whatever the disk remembered. |
| A node serves once all but one have a vote, and clears `in_rescue`. | A quorum is no minority of the nodes. |

A log that is `in_rescue` may be from a time when one voter was a quorum, so it counts as empty in every ordinary start. A rescue that is cut short therefore begins anew, on a new word, and there is no state to resume.
If the old history's disks come back first, and are half of the logs, they start as usual and [nothing is lost](bugs/an-abandoned-rescue-took-the-ledger.md).

With exactly half of the logs nothing has been lost, so there is no rescue. One empty node then still votes under its old identity.

## What real etcd showed

`--force-new-cluster` drops the entries that the log does not know to be committed, and that is why this design was first turned down. etcd writes that note only along with the next entry, so after a crash it lags behind even the database.
With nothing done about it, the test's last write was in the founder's database and not in its log. The nodes that joined replayed the log, and all three then said that their ledgers differed.
So `wal.commit_all` appends one record of etcd's own kind first. It must cut a torn record off before that, or etcd's own repair would cut there and take the new record too.

## What lost

| Way | Why not |
|---|---|
| Count by etcd's members in the old design | It mends a missed retirement. A disk that knows none of today's other nodes, and a frozen member, would still hang. |
| Copy the keys into a new cluster | Revisions would start again, and records hold revisions. |
| Use it with half of the logs too | The other sound logs would be given up for a loss that costs nothing, and its history would need a mark that is no rescue. |
| Add an unstarted voter for each silent host | It would allow any minority to be silent. Such a member has no name by which a retirement could find it. |

## The cost

A second surviving disk gives up its log, and copies the first's. If the first has a damaged record it steps back before that. A node whose disk cannot be written now counts as not started, so two of those among five hold a rescue up.
A model testing it and the suite found ten bugs within an hour, which are in `bugs/`. Only etcd 3.4.23 was at hand to test with.

# An aggregator that drains leaves no record

## The problem

Every aggregator that went was noted in the ledger for a week, whether it was killed or stopped. The note made `status` warn and `LayerfoldAggregatorLost` page until someone ran `nodes forget`.
The supply of phones swings fourfold in a day, so a machine should add and remove aggregators. A test in which 100 came and went left 100 pages, and [hid the one that had died](bugs/a-dead-aggregator-hid-behind-100-names.md).

## The options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Keep the note, marked as clean, and show it without a page | An autoscaler fills `status` with hundreds of names that nobody needs. It also adds a stored field. |
| A setting that says how many aggregators there should be | A scaler would have to change it, and a dead one would hide behind a new one. |
| No note from any aggregator that leaves by itself | The same call is made when a process exits on a fatal error, and that must page. |
| **No note from one that was asked to stop and has drained** | |

The leaving transaction also deletes any earlier note under its name. A note stays, hidden, while its aggregator is back, and would otherwise have come up again after the drain.
That delete does not touch the note of a namesake that was lost beside it, which has another key.

## What it costs

- A host that shuts down in good order and never comes back no longer pages by name. `layerfold status` still warns of each address in the operator's settings that does not answer, and `LayerfoldNoAggregator` pages when none is left.
- An aggregator that drains while the ledger is down cannot say so. It is fenced later, and pages as lost.
- Joining without the offline authority, and a figure to scale by, came later, with [pools](elastic-pool.md).

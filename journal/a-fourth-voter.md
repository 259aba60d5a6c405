# A fourth voter, for a power cut from which a site never returns

**Modelled, and not built.**

## The problem

[Suspending a vote](suspended-votes.md) needs the others to run for half a minute after a node falls silent. If the power fails everywhere and one of three sites stays dark, nobody has recorded that, and [the wait is necessary](necessary-waits.md). Only `start_without_silent_s` ends it unattended, and that can lose receipts.

Among four voters the wait is not necessary. A write is on three, and an election needs three, so they share two voters. One old disk cannot hide the write. The fourth could be a small ledger node on a fourth site.

[Three earlier rules for four](one-of-four.md) each lost a write around a change of members.

## The rule

A node starts at once, with no bare majority, if all of these hold:

1. Its log counts four voters.
2. Three of the four report logs with the same last change of members as its own.
3. Its own log goes beyond that change, and knows that the change is committed.
4. It first jumps to a term beyond every election that the best log which it heard could have seen.

The proposal had the first three. Its model had no terms, and ours showed the need for the fourth.

## What the model says

`python -m journal.experiments.rivals_of_suspension` adds the rule to the model of suspended votes, so both rules act together.

| Rule | Bounds | States | Result |
|---|---|---|---|
| All four conditions | One election, stop and lost disk | 3,472 | Safe. It starts after a power cut without any one node. |
| All four | 200 random orders of 80 steps, with any vote suspended | 16,000 steps | The same |
| All four | Two candidates in one term, and two disks lost in turn | 1,215 | Safe |
| Without the jump | The same | 1,384 | Two leaders in one term. B and C stand. A votes for B, is put back, and gives C its third vote. D then forgets too, and gives B its third. Only one disk is lost at a time. |
| Also among three voters | One of each | 4,589 | A write is lost to one old disk. |
| Without condition 2 | A write just after a promotion | 384 | A disk from before the promotion counts three voters, and wins beside one that lags. |
| Without condition 3 | The same | 416 | The same, with a disk that has the promotion and does not know it to be committed |

The last two cases are safe with all four conditions. The bounds are small, and the jump is the weak point: there is no barrier, so a node that forgets twice with no commit in between makes the same jump twice. The random orders found no harm in that. No exhaustive run covered it.

## Could `start_without_silent_s` then go?

**Not unless every cluster must have a fourth site.** The rule does nothing for three voters, five or seven, where two majorities share one voter. Six share two, and two disks may be lost. So for every size but four, the setting stays the only unattended way through a power cut from which a node never returns. A fourth voter on one of the three sites does not help either, since that site's loss leaves two of four.

Suspension does take away the setting's common use, a restart beside a node that died long ago.

## Why it was not built

It serves only clusters with a fourth site, and it is a third way in, beside two that took many fixes to get right. Every write would also wait for three disks where it waits for two. It needs no new record: `StorageMap.ledger_nodes` can already list storage nodes beside a ledger node. It needs `roles.checked` to accept that list, which today it takes for a move that was left half done. That check has a point: one storage node and the one ledger node are then half of the voters, so the promise would be one lost disk of all four.

# A masked round that could publish with nothing applied

The promise is that a round with no layer at Q stays open, and under masks Q counts the phones whose buckets open. The first [masked rounds](masked-rounds.md) counted makers that had enough phones of even weight. That left three ways to seal in vain.

| The way | Now |
|---|---|
| A maker is even as a whole, and the plan cuts it into buckets of which one is lopsided. | The count is the plan's own. |
| A heavy phone is counted during the close, and tips the bucket that had reached Q. | The round opens again. |
| A bucket opens to garbage, to nothing, or not at all. | It cannot be known in time. `status` says so. |

## Counting by the plan

A plan for every commit would cost each bookkeeper about 15 ms a commit at 5,000 phones, by my estimate, and grows with the square of the cells. But no phone weighs over 65,536. So an even cell that weighs twice that stays even, whatever joins it, and ten usual phones weigh that much.
Once Q phones are in such cells, a layer is sure, and its members are forgotten. Only thin layers are planned again.

## A count that can fall

| Option | Why not |
|---|---|
| Count only the sure cells | Ten phones over three aggregators have no sure cell, and neither do phones with less text than usual. A small fleet would wait for ever for a round that could have opened. |
| Deal heavy phones to cells of their own | Twice the cells, and the plan must still join small ones. |
| Refuse a phone that would tip its bucket | No aggregator knows the others' last commits, and a refusal must be every aggregator's verdict. |
| **Go from closing back to open** | Chosen. |

I had assumed that a close tells phones something final. It does not: `stale` comes only from the seal. So the leader looks again when it would seal, and the seal compares the members' last commits, so that none slips in between.
A beat that says "flushed" names only its round, and would cut the second close short. So a round does not close while any beat still says it.
A transaction has room to compare 100 members, and those that have not flushed come first.

## What cannot be closed

Holders vote for one plan under one set of terms, since a second plan is exactly the attack. Garbage shows only with the keys, and by then late phones have been told `stale`. To go on, the round would need new terms and new uploads, from phones that may count once in it.
That is the next round under an old number. So the version is published with the last one's weights.

The chaos checker now demands that holders gave the keys of Q phones on some layer, by their own notes. It used to count makers, as the servers did, and so shared their mistake.

## A restore that turned masks off

A backup cannot know of a later switch. Apps refuse a round without masks by default, but one with `is_required=False` would have sent its update in the clear, and so would every phone in the first round if the operator set masks again, since that round had opened already.
Now that round is skipped, and `resume` needs masks or `--without-masks` wherever holders have seats. A backup from before the seats has no trace of them. Asking every cluster would break the documented restore of all that never had masks, so there `restore` and `resume` only say that masks are off.

# Claims, and the cap on a maker

## Orphan claims

A claim whose write times out may land later, for an aggregator that has given up on it, and block that phone.

- **Adopt or release orphans.** It needs a list of doubtful claims, a loop to settle them, and deletes, which let a key
  return to "absent" and so let a very late write succeed.
- **Never give up on a claim; give up on the incarnation.** The upload keeps its buffer until the claim is decided. If that
  takes too long, the incarnation fences itself, which frees everything that it holds. Claims are never deleted within a round.

We chose the second. One rule then covers a stuck claim, commit or close, and the price is that phones resend a few seconds
of uploads. At first the limit ran from the start of the first try. With 32 aggregators on crowded links one sound commit
outlasted it, and the next routine retry retired two healthy servers. It now runs from the first failure.

## Finding a receipt

A commit's updates are one ledger value, so a receipt cannot be looked up by key. Every aggregator instead reads every
commit once, into its book. That is 30 MB of JSON each in a round of 50,000, and gives the counts for pacing, the quorum
and the close at no further cost. With many aggregators that became the ledger's largest load, so [now only three do](bookkeepers.md).

## The cap

The first version refused a maker once its committed and locally waiting updates reached the cap. A test with two
aggregators broke it at once: N aggregators allowed N shares.

| Option | Verdict |
|---|---|
| Each aggregator holds only its slice of the room that is left | Not exact: one commits and takes a slice of the new room while another still holds its old slice. |
| A fixed 1/N of the cap each | Exact, but refuses early under uneven traffic, and N changes. |
| A counter for each maker, compared in every claim | Exact, but all aggregators contend on every batch. |
| Blocks of seats from that counter, shrinking as it fills | Exact, with a handful of writes a maker a round. Chosen. With 32 aggregators the one counter became a queue, so [each now has its own key](full-storage-links.md). |

An idle aggregator can sit on a quarter of its slice, so others may say `maker_full` a little early. The cap also has to
yield: with every maker full and no layer at Q, a round could never close, so it is lifted in that state alone.

A seat is taken before the claim. So a retry of a counted update, at a server that did not know of it, took a seat and then kept it, though it had lost the claim. If that was the maker's last, the maker stayed one short
for the whole round. It showed as a test of stored clusters that hung only on two cores. Such a server now lowers its request in the ledger, but only if the seat was its one spare: that costs two calls,
and spare seats in a larger block are expected anyway.

The cap on a layer's weight needs no coordination. It is applied at the close, by shrinking the step.

# Reading the scale-out against the promises

Pieces, the ledger's own machines, live sums, bookkeepers and the quick routes arrived together. This is a second reading of them, by a model
that wrote none of that code. It is no outside review. Each fault below was first shown by a failing test, except where it says otherwise.

## What broke

| Fault | What followed | Now |
|---|---|---|
| A node took a list of nodes only if its revision was higher than the last. Storage nodes outlive a ledger on other machines, and a rescued ledger has lower revisions. | `nodes retire` returned while the other node still listed the retired one. Nodes judge their pieces by that list, so two such changes could have left a live sum with no piece to spare. | A read whose revision is below the node's epoch resets the epoch. |
| `nodes add` took a new name at a listed address. Without etcd on storage nodes, nothing else refused it. | By reading: one disk answers the census for two names, and with a minority down `top_up` never ends. | Refused, with the `nodes replace` command to use. |
| An answer from another aggregator's address that was not a sum, such as an echo or a short frame, raised a decoding error. | The asking aggregator exited, at a greeting. | It counts as no answer, and the close goes by storage. |
| The sweep of old claims took the end of its range from the round's format. With format 2 the range covers `live/` and `version/`. | Nothing, and there is no test: a leader has always raised the format. | The range cannot leave `claim/`. |

The first is the kind to look for again. Whatever compares revisions across a rescue must allow for their going back.

## What held

| Question | Why it holds |
|---|---|
| Does a count of phones and weight prove what a live sum holds? | Not alone, but with two facts. A commit lists only updates whose fold has ended, so the committed are a subset of the folded. And the count rises before a fold begins. A subset of equal size is the whole, so the phones suffice, and the weight is a second check. It does not show that the arithmetic was right: the audit's recomputation does. |
| Can a helper's group or replay count an owner twice? | Groups are disjoint, each owner's share is checked by itself, and then the total. A helper whose records are newer than the asker's refuses. |
| Any minority, from the receipt, with one node added or retired? | The margin is ⌊N/2⌋. A second change waits for a majority of the nodes that stay. From four nodes that is only two, which is enough: a loss that the three allow spares one of them, and its part covers any two others. |
| A node that restarts between a write and its commit? | It raises the epoch before it takes writes or vouches, and the commit compares the epoch. |
| A deleted piece's file written over while it is read, or across a power cut? | The hash in the name gives it away. A piece of a live blob goes only after the whole blob is synced. |
| Can an aggregator that reads no commits count a phone twice, or say `stale` wrongly? | The claim still decides. Its first commit is a lower bound, and a holder is judged fenced in the same snapshot as its sequence. `stale` needs a read after the seal. A digest feeds only counts, and a reducer uses the final record. |
| A round of format 1 or 2 that is open, closing or sealed at the upgrade? | Its claims stay where they were, shares get their counts from the commits, and results are redone. In a private round a redone layer has the same total and the same noise. |
| etcd's 128 operations, and its refusal of a put inside a deleted range? | The fullest call, 100 claims with a beat and a poll, has about 117, and extra reads are cut to what is left. The range of old logs ends before the new one. |
| ISA-L | Every square part of a Cauchy matrix can be inverted, the inversion gets a copy to destroy, and lengths stay under 2^31. A reader checks the joined blob against its name. |
| OpenSSL and the kernel | A record is taken whole or left in the socket, so no request waits unheard when a connection is given back. A client that reads no answers is not read from either. |

**The quick routes against aiohttp.** 300,000 requests were made by mutating three sound ones with stray line ends, folded and doubled headers, and competing
lengths (httptools 0.9.0, aiohttp 3.14.5). The quick path took 24,494, and 22,284 of those parsed the same in both. In the others aiohttp objects to
`Sec-WebSocket-Key1` or tries to decode a `Content-Encoding`, both of which the quick path ignores. Only the first example of each kind of difference was read, and none was about where a request ends. llhttp accepts a bare line feed after a target with
no version ([llhttp 877](https://github.com/nodejs/llhttp/issues/877)), but calls that HTTP/0.9, and the quick path takes only 1.1.

## Privacy

The proof's steps were followed again and no break was found. Over 100 budgets, no period exceeds its ρ, and `round_rho`, which prices a lost round, is never below a round's worst cost.

| Addition | In a private round |
|---|---|
| Sums between aggregators | Sealed, and neither squeezed nor narrowed. A new test compares every frame's length across texts, for live sums, groups and replays, and fails if they may shrink. One length does depend on values: a total needs a second half from 2^62. Updates are at most about 2^34, so that takes 2^28 phones. |
| Pieces | Cut from ciphertext, or from noised weights. Their sizes follow from the blob's. |
| `agreement`, votes, damping | Not computed. The receipt has none, and the final record has no rules. |
| Averaged weights | Not made. An earlier average goes when its layer steps. |
| Fragile matrices | Chosen at `init`, from the checkpoint and random tokens. |
| Digests, counts, beats, `miscounted` | Counts, names and times only. |
| A restore or rescue | The round that was open is paid for, and so is each that runs again. |

What a sceptic should still hold against the claim:

- Timing is outside it, and it is not idle. A fold skips a layer of zeros, which is the very case that the guarantee compares with, and metrics give processor time.
- `unprotected` omits rounds that a restore lost. The manual now says so.
- An answer between aggregators is sealed under its round's key, and only TLS ties it to its question.

## Fault tests that changed

| Test | Verdict |
|---|---|
| A full link that no server sees, such as a CDN's | **It had been replaced by a weaker one, and failed when run again.** It asked that round 2 count 90% of those invited. At half the link, rounds 2 to 4 counted 437 of 887, 441 of 913 and 439 of 921, and at a third 294 of 524, 294 of 623 and 288 of 710 (at `6e7cab1`). The link stayed full and rounds grew back, but half of the phones trained for nothing. Its replacement asked for about half of the link, and not 80%. Admission was mended, and the old test is back with its limits. A first round behind such a link is still worse than in 0.2.0. |
| Too little storage | New in this release. Its first round's p99 was later given 8 s, where all rounds had shared 5. That is a loosening to fit the system: its author saw 5.3 to 7.1 s over five seeds, so the first round misses the 5. |
| A commit that misses the seal | The upload is now told `in_progress`, since the close waits longer than a request. A look-up before the publication must still say `stale`. |
| Chaos | It runs one or two bookkeepers, so the default of three meets faults only in the storms and the audit. Faults at a stored replay now come before the seal. |
| The flush, the log's bound, the flipped bit, the restarting node, rotten blobs, repair, nagging, the makers' steps, a restore's budget | As strict or stricter, for the mechanism that replaced the old one. |
| `benchmarks/links.py` | The old cases keep their limits and faults. |

## The paced benchmark

Its phones, check-ins, downloads, churn and kill ask the same of the servers as at `1ad06cc`. The population draws the same numbers in the same order, and the meter now adds ledger nodes.

But it measures a cluster's first round, and two new costs begin later. Updates are probed for `agreement` once a layer has stepped. And from a layer's 51st step every version has an
average, which is 180 MB more for the Tallow shape to be read, written in pieces and rebuilt by every node. Neither is in the figure, and `1ad06cc` has neither, so the ratio flatters by an amount that was not measured.

## Left as it is, and not checked

A `declare-lost` that reaches a node after its member serves again is remembered until that member next serves or the node restarts. That weakens the start-up rule
only if a majority of members restart inside processes that all remember it.

The reading covers the code through `b0fd84b`. Parity is not decoded before a receipt, so a fault in the encoder or in memory would show only after a loss. The learning rule was read only for what it publishes. Nothing here ran on separate machines.

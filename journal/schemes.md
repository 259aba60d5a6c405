# One interface for every kind of round

## The problem

A round was plain or private, and the aggregator asked which on 33 lines of 15 files, from the check-in to the manifest. Masked rounds are a third kind, and differ in more places than those two do.
Each missed line is a leak or a wrong total: two of the channels in [the privacy account](privacy-accounting.md#what-else-told-of-a-phones-text) lay in code that had no reason to know of privacy.

## The design

A round has a `Scheme`, in `aggregator/schemes/`. Only `opening.py` names a kind, which `tests/test_layout.py` checks.

| Part | Calls | Plain | Private | What masks need of it |
|---|---|---|---|---|
| Invite | `rounds_to_wait`, `invite` | Prices and usual norms | Turns, and the layers to train | The terms. A maker sits out while its holder is down. |
| Check | `format`, `check` | Clip, weigh and measure | Scale to one length, and blind | Another body, and receipts without norms |
| Fold | `new_sum`, `new_total` | One integer sum a layer | The same, with no length that varies | Bytes in cells, by maker |
| Release | `finalise`, `release`, `step` | Rules, then the mean | The noise's id, then the noised total | A plan and its votes, then the buckets' keys |
| Record | `figures`, `advance`, `learnt`, `outcome`, `spending` | Votes and paces | Turns and the account | Each bucket's fate, and a state that follows from what was opened |

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does a scheme own the close? | No. It answers questions, and claims, replays, reducers and the publishing stay in one copy. | A close for each kind would need the storms' faults found again in each. |
| How does a scheme add to a message? | It gets a draft (`Invitation`, `Reduced`) or builds the record (`Final`, `LayerOutcome`). A new field then touches only the format and the scheme. | A return type of its own for each call, which the caller would have to unpack. |
| How do cells travel? | As parts with a label inside their bytes. Storage, logs and peers treat parts as opaque. | Keys of maker and layer in `Share`, the peers' questions and the plan of reducers, for all kinds. |
| How does a close wait for another party? | `finalise` and `release` are coroutines, and may raise `Awaiting`. The aggregator keeps its incarnation, and `status` shows the words. | A plain `Unavailable` retires the incarnation after `give_up_s`, and so makes others replay its logs for nothing. A new phase in the ledger is not needed, since any leader may ask again. |
| Where does a scheme get what changes in mid-round? | `follow` sees every view, and the book reads the scheme's fields afresh. | Waiting in `Schemes.open`: until it returns an aggregator has no state, and takes no command. |

Five differences are flags and not methods, such as `hides_lengths`. They choose between two paths that the close has anyway.

## How we know that it fits

**Nothing changed.** We hashed every ledger write of 33 simulated runs before and after the move: three calm ones with their invitations and receipts, and 15 storms of each kind. The writes name every stored file by its hash.
32 were the same to the bit. In the other, an aggregator kept files of turns from a round that it had opened and not adopted, and so read fewer. With that cache as it was, all 33 matched.
A first version had one more visit to a thread in each close, and matched in none, because the simulated order of steps moved.

**A third kind runs.** `tests/kit/held.py` has the shape of a masked round with plain arithmetic, so the simulation's history can check it: labelled cells, a vote, and a release that a silent party holds up.
It passes the shared contract in `tests/simulation/test_schemes.py`, waits through a change of leader, and passed 120 storms with 652 versions, 438 crashes and 81 replays.

Its first run failed in every storm. A commit took "part 0 was stored" to mean "this layer's share was stored", which holds only for a single sum. We had read that code's callers and missed it.

## What masks must still add outside their scheme

- **Envelopes** must be durable from the receipt to the publish, and logs are deleted sooner. That takes one more blob in a commit, which the sweeps must know. We left it out, since nothing would store one yet.
- **Fields:** the settings, the cell and the mark in a receipt's columns, a type for parts of bytes, the terms in an invitation, and the buckets in `Final`, `Reduced` and the manifest.
- **A bound.** A commit rewrites the list of a layer's parts, which is at most three today. With hundreds of cells a layer, that list must be split or it outgrows a transaction. We did not measure where.

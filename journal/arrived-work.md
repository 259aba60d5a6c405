# Counting what had arrived before the close

## The problem

On 32 aggregators with full storage links, one round told 575 phones `stale`. All 575 bodies had been whole on a server, a median of
36 s before closing began, and 346 had been folded. No receipt was lost, so no promise broke, but those phones had done everything in time.

We found five ways for it to happen, and `tests/simulation/test_arrived.py` has each.

| Way | Mend |
|---|---|
| The leader waited three times what an aggregator *expected* a commit to take, judged by its last one. The first slow commit was sealed over. | A beat now gives at least the wait of the oldest body there. The leader's limit of `flush_s` and a minute without any commit stays. |
| A body was judged in time only after it had been read back from its file and hashed, which queues under load. | It is noted at its last byte. |
| The aggregator gave up, or had no room, and the phone's second try met `round_closing`. | The process remembers such phones across incarnations. While it does, its beat holds the close, and every aggregator takes uploads. |
| A join wrote an empty beat. For 20 ms the rejoined process had nothing to wait for, and the leader sealed. | The join carries a real beat. The test for the third way found this one. |
| The others fenced it for silence, or it crashed, and nobody knew of its bodies. | A beat names its last twelve unsaved phones. Bookkeepers hold the close for up to 2 × `flush_s` while one of those is uncounted. |

## Options for a body that was lost

A folded body cannot be had back from the sums.

| Option | Verdict |
|---|---|
| Keep each body until its commit lands | No phone would send twice. But 400 updates a second of 4.2 MB, held for a commit of 3 s, are 5 GB, and under overload commits took 30 s. |
| Take a late upload only from a phone that has a claim | Exact, but a body refused for want of room has no claim. |
| Have every beat list all of its lost phones | Exact, but the lists grow just when the ledger is in trouble. |
| **Open the closing round to everyone while any phone is awaited** | One bit. A few late phones get in too, which harms nothing: Q, caps and turns are checked as always. |

## The bounds

A phone that stops asking is given up after 4 × `flush_s`, and one that only keeps asking after 12 × `flush_s`. Each phone commits once, so the
commits that restart the leader's wait are finite too.

The price: a server that dies with unsaved bodies just before a close adds up to 10 s to it, unless their phones send again sooner.

**A wrong first try.** The beat said only *whether* it had unsaved bodies. A beat that rides on a commit still says so, though that commit saves them, and a
phone that had been counted elsewhere did not end the wait. Nine cases of `test_the_leader_can_crash_at_any_step` then took 10 s longer. A count of phones mended five. Names mended the rest.

## Bodies that the server had not read

The audit then found bodies, written whole 1 to 2 s before a close, that got `round_closing` or `stale`: 29 of 3,569, nearly all on aggregators with 32 MB of memory. "Arrived" had meant
"read by the server", so the server's own delays counted against the phone. There were three causes.

| Evidence | Cause | Mend |
|---|---|---|
| Every flagged body on a cramped server was 1.0 to 1.9 s old at the close, and an upload waits up to 2 s for memory. Two uploads and room for one reproduce it (`tests/aggregator/test_unread.py`). | Nothing reads the socket during that wait. | The close waits for uploads that the server has held up. One that runs out of patience in a close goes to a file. |
| Three bodies on one server, whose ledger calls timed out from the moment that the round opened, were answered after 7.6 s. One was not finite and still got `stale`, so it was never checked. | The request waited for the server to learn of its round, and the beat said that nothing was waiting. | A beat gives the longest wait of any upload, whatever round the server believes is open. |
| Two bodies of a maker that had 9 of its 10 seats were told `round_closing`, after a pause of the ledger. A third took the last seat. | They had no seat. The look-up that follows replaced `maker_full` by the state of the round. | The first reason stands. |

The last two are readings of the record, and each is reproduced in `tests/simulation/test_arrived.py`.

| Way to tell that a body is here | Verdict |
|---|---|
| Wait for every upload that has begun | One slow phone holds every close to its limit. |
| Compare the kernel's count of received bytes with `Content-Length` | TLS and earlier requests blur it by kilobytes, so a small stalled body looks whole. And a socket that nobody reads takes only 128 kB: the rest waits on the phone, by the server's doing. |
| **Ask whose turn it is** | An upload is late only when the server is reading, `poll` finds nothing, and the time for which it was held up has been given back. |

Afterwards a run of 140 s on cramped servers with TLS had 142 bodies waiting at a close, and refused none. Two such runs had refused 27 and 2. One more of that kind, and one of each of the two others that had failed, refused none.

The price is 0.1 s and a poll, beside the last commit, in a close that has an upload under way. A first version started a body's wait afresh at its last byte. The leader's patience is three times the longest wait, so it sealed at that very moment.

## Look-ups

A poll carried the claims of at most 90 phones. The others were told `not_received` and sent their bodies again: 70 GB for 45 counted. Look-ups now read
their claims in batches of their own, as many as it takes. And a phone whose earlier upload still trickled in was told `in_progress` even after publication.
The certain answer is now looked for first.

## Threads without the GIL

`compute_each` let its threads share one iterator. On free-threaded Python 3.14 that gave one job to two threads, so a layer was folded twice.
`tests/aggregator/test_workers.py` fails there with the old code, and passes with a deque.

We read the other places where threads share an object, and found no second fault. Folds have one job a layer, totals take a lock, and a sealed book does not change.
The C modules keep no state between calls but a table of functions, and the transport's objects belong to one thread or have a lock. None declares itself safe without the GIL, so Python turns
it on again unless `PYTHON_GIL=0` is set. With that set, the 202 tests of the aggregator and the transport passed, and a lean round of 1,500 phones with TLS was verified.

That was repeated at `5af3279`, after the pool of pages came in, on 3.14.7. A lean round of 1,000 phones with TLS and a killed aggregator was verified, and 245 of 248 tests of the aggregator, the transport and blobs passed.
Two ask that a buffer is freed with no collection, and pass on 3.14 with the GIL. The test of a crowd of connections failed once, [through a fault of its own](bugs/the-crowd-was-accepted-out-of-order.md).
Three files of tests could not run, since `safetensors` has no wheel for that Python. CI has a GIL, so it cannot catch a new fault of this kind.

# Overload at the door

## The problem

Three things collapsed an aggregator. Downloads shared it evenly, so under overload none finished in time. A flood of small requests kept its loop
busy with phones that had left. And 600 uploads with headers of a megabyte held the GIL until it was fenced.

## Requests

Refusing on the loop was rejected by arithmetic: a refusal costs about a quarter of an answer there, so at ten times the load refusals would take two thirds of it.
The handshake threads therefore sort requests into bounded queues by their first bytes, and refuse what does not fit. A refusal closes the connection, so a flood on kept-alive
connections also ends up there. Kinds take turns, with no priority: stale uploads need no ticket to look like uploads, and would starve check-ins.

`bench --paced --flood`, with new TLS connections, on idle machines without AVX-512, one run each:

| | Cores | Offered a second | Served | On-time phones counted |
|---|---|---|---|---|
| Accept all, and drop what has waited 1 s | 1 | 20,000 | 304 | 80% |
| Close at once when 512 a thread are waiting, and accept at most once a millisecond | 2 | 3,000 | 1,370 | 100% |
| The same | 2 | 24,000 | 1,267 | 99.8% |

The first row has half the cores, so it overstates the gain. Its core went to accepting and dropping. Leaving the surplus in the kernel's backlog would be cheaper still, but those phones get no answer at all.

What remains: before a handshake nobody can tell an upload from a check-in. Under a flood of handshakes, phones with an update get through only by retrying.

## Bytes

*[The door of a link](slowest-stage.md#the-door-of-a-link) has replaced the gauge below.*

A lane serves the oldest connection first, and new downloads are refused while any has waited a quarter of a second for a thread. That covers the processor.
A full link shows no such wait. Its sign is that more downloads move no more bytes, which `http/full_link.py` watches for. Median seconds for a download, in the model of `tests/aggregator/test_full_link.py`:

| Load | 0.8× | 2× | 3× | 10× |
|---|---|---|---|---|
| No gate, and still rising | 20 | 170 | 195 | |
| A gate whose limit followed every new best rate | 20 | 91 | 96 | 103 |
| **Only one that is 5% better** | 20 | 65 | 68 | 83 |

The link stays 99% used. 5,000 tricklers get 27% of other downloads refused, and cannot do more, because the gate opens when the rate falls. The gauge has not met a real full link.
Bytes left over the recent rate was the simpler sign, but a large model on slow phones gives it too.

## Long headers

A megabyte of header holds the GIL for 15 ms as one shape, and 47 ms as 100,000 keys. So a limit on dimensions would have cured one case only. Headers above 16 KiB
share 6 MiB a second, whatever is in them.

## The scratch disk

It has its own threads and a limit of 5 s. A spooled body used to be mapped, so a stall could hold a fold, or the GIL. It is now read back first. A read that overran may still write to its buffer, so that is not lent again until the disk answers.

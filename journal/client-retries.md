# How the client retries, and what its downloads cost

**Problem.** A retry must never change what is counted, should resend as little as it can, and must leave a dead server quickly
without 5,000 phones stampeding the next one.

## Learning staleness before the body

| Option | Cost |
|---|---|
| Look up the receipt before every upload | One more request, and a linearizable ledger read, for every phone |
| `Expect: 100-continue` | One round trip on the same connection, and no ledger read for the usual upload |

The first attempt uses `Expect`, and only later ones look up first. Without either, a refusal reaches a phone that is still
sending as a bare connection reset.

## aiohttp repeats a PUT by itself

When a connection breaks, aiohttp may send an idempotent request again without telling its caller. That is safe here, but it sends all
30 MB again and makes the server forget the part that it held. A per-request middleware turns the error into our own before aiohttp
sees it. `test_no_byte_that_arrived_is_sent_again` counts the bytes.

## Stay or move

Only the server that took the start of an upload can resume it, so a break after the body began goes back to the same server once.
If that server is dead the connection is refused at once, and staying has cost at most 0.1 s. Every other network failure moves on.
Each phone shuffles the servers for itself, so one server's phones spread over all the others.

With an aggregator killed under small updates, uploads that were open had their receipts 6.6 to 6.8 s later. The servers' 2.5 s to fence it and
3.5 s between busy commits add up to most of that.

## Downloads were the worst gap

`benchmarks/client_speed.py`, median of five, on a 32-core machine at a load average near 70:

| 180 MB model | Core-ms, growing a `bytearray` | Core-ms, one NumPy buffer a file | Peak MB, before and after |
|---|---|---|---|
| float32 | 560 | 253 | 192, 182 |
| bfloat16 | 490 | 194 | 279, 188 |
| From the cache | 162 | 100 | 188, 180 |

Every other call took under 30 core-ms. The manifest gives each file's size, so the buffer is allocated once, and NumPy asks
for huge pages. The tensors are views of it. Each bfloat16 file is widened as it arrives: holding all of them
first had made the smaller download need the most memory. A model ten times the size takes 3.5 core-s and 1.8 GB.

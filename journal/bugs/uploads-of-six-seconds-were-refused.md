# Uploads of six seconds were refused for lack of memory

**Found by** a model measuring a masked round of 20,000 full-size updates.

**How it showed.** The round took 308 s for 133 s of invitations, 99% of receipts came within 22.5 s, and handshakes cost five times the usual. The servers were far from busy.

**Cause.** When its memory for uploads is full, a server either sends a newcomer to a file, or has it wait 2 s and refuses it. It refused whenever most uploads were *fast*, on the theory that the server was then the limit. But fast meant under 8 s. A masked body of 13 MB takes a typical phone 6 s, and the memory holds 66 of them. So a server carried about 16 phones a second, which is the pace that the round had. Plain bodies of 4.2 MB meet the same wall at about four times that pace.

A second wait lay behind it. A body that is whole in a file needs memory again, and 11 fit in the room that is kept for that. Each then held its place until the next commit sent its claim. In a scaled-down run a tenth of them waited over 1.2 s.

**Fix.** A newcomer waits only behind uploads that end within its own 2 s of patience, or that the server itself holds back. Otherwise it goes to a file at once. While the room for reading back is half full, claims are sent at once.

| 1,500 phones at 18 a second on two aggregators with `memory_mb=300`, one of them killed | Before | After |
|---|---|---|
| Refused as `overloaded` | 384 | 8 |
| Phones that left before they were asked for the body, and cut uploads | 573 | 59 |
| Wait beyond the phone's own link, p99, s | 32.9 | 13.8 |
| Longest upload, s | 95 | 47 |

That is one run each, side by side on four shared cores. The slowest 1% are still those that the kill caught. [The full-size run](../masks-at-scale.md#the-large-runs) has the rest.

**Test.** `tests/aggregator/test_many_uploads.py`. The old rule refused 131 of its 300 phones at 3 s an upload, and 206 at 6 s.

**Wrong guesses.** Routing by maker, a full `spool_mb`, and the disk's write-back. The uploads of 175 s were mostly no fault at all: the slowest simulated phones have 1 Mbit/s, and need 104 s for such a body. The benchmark now gives each wait beyond the phone's own link.

**Cost.** More bodies go through files when memory is full, at about 1 core-s a GB.

# A crowd at the door kept itself going

Found by a model pushing a dozen servers past their limit on separate machines, at `a7ab0010`. Every total matched. **It is open.**

## How it showed

[Six live aggregators](../limits-on-separate-machines.md#a-dozen-servers) had a round of ten minutes at 1,200 phones a second, which brings about 1,500 in mid-round. They counted 438,748 of 720,000. That is fewer a second than they counted at 666 in mid-round, and about half of their best 12 s at 1,100.

| Seconds | Uploads begun, a second | Receipts a second | Refused as `overloaded`, a second | Loops' use of a core, % |
|---|---|---|---|---|
| 40 to 80 | 940 | 829 | 1 | 31 to 56 |
| 80 to 120 | 1,447 | 1,115 | 4,200 | 63 to 71 |
| 120 to 160 | 1,108 | 940 | 13,600 | 59 to 69 |
| 160 to 560 | 506 to 946 | 645 to 767 | 17,700 to 21,900 | 48 to 68 |

The fall came before the kill, and lasted until the rounds closed. Phones made 11.9 million connections, which is 27 for each one counted, against 3 at 666 a second. The typical phone tried for 10 s before its first byte was taken, and the slowest 1% for 104 s. Once in, it had its receipt in 2.2 s. Storage nodes were a fifth busy.
Rounds of 120 s hide this, since they end before the crowd has grown. That was one run. The load machines were two thirds busy and resent 4 to 7% of their packets, so they may have made it worse.

## What we know of the cause

Invitations went on at 600 to 1,300 a second for those 400 s. A sixth of the invited phones never upload, so admission offered about what was being counted. [It hears of the refusals](../full-loops.md), and so the crowd stopped growing. But it did not hold back enough for the crowd to drain.
Each phone in the crowd comes again on a new connection. The handshakes' threads took a third of a core on each server, and the aggregators spent 42% of their time waiting for a core, on four cores that also ran the tunnel. A refused phone also tries other servers, and 253,000 bodies were passed on. We did not profile the loops, so we do not know how their 5.2 ms a phone divides.

## What would mend it

Invite fewer than are being counted until the refusals end, and tell a refused phone to wait as long as the line needs. We built neither, and wrote no test. A test needs a round that lasts several times as long as the crowd takes to form.

# An aggregator that is slow and not dead

## The problem

An aggregator that runs for 0.2 s in every 2 is never silent for `fence_after_s`. It kept its phones, the lead and its layers of each close, and every step there waited out a stall.

## Options

| Option | Verdict |
|---|---|
| Fence sooner | A hiccup of the ledger would fence sound servers, and each fence costs a replay and a wait for its phones. |
| The others judge it by its beats | Beats ride on other calls and announce rests, so their gaps say little. A slow ledger looks the same. |
| It fences itself, and stays out | Simple, but a wrong guess costs as much as a death. |
| **It judges itself by its timers, stays a member, and takes no work** | Chosen: `aggregator/stalls.py`. |

Two timers that are 0.7 s late within 6 s are the sign. One long pause is none, since it says nothing of the time after it.

**A wrong first rule.** A beat said only "I have stepped aside". When every server stalled, as on an overloaded host, half of them then looked well and got all the phones. A beat now says that its process stalls, whatever follows from that. Nobody steps aside unless half of the members do not stall.

**A test found a second gap.** The reducers are planned up to 10 s before the seal, so a close still waited for the layers of one that had stepped aside since. Those now pass on as a fenced member's do.

## What it gains

The set-up is that of [the phones' entry](impatient-phones.md#what-it-gains), and each row is one run. The leader stalls for 12 s.

| Stalls begin | Phones | Steps aside | Over 3 s | p99, s | Longest, s | Close, s |
|---|---|---|---|---|---|---|
| In mid-round | Patient | No | 404 | 4.0 | 7.0 | |
| | | Yes | 321 | 3.5 | 3.9 | |
| | Hasty | No | 66 | 3.0 | 3.1 | |
| | | Yes | 50 | 3.0 | 3.2 | |
| 8 s before the deadline | Hasty | No | 110 | 4.0 | 5.1 | 2.3 |
| | | Yes | 22 | 2.8 | 3.6 | 0.8 |
| As the round closes | Hasty | No | 0 | 2.1 | 2.7 | 6.0 |
| | | Yes | 0 | 2.0 | 2.6 | 5.9 |

So the phones' haste gives most of the gain in mid-round, and stepping aside helps old apps and closes. It comes too late for a close that begins with the stalls.

## The wall: a leader that freezes at a close

| | Closing to published, s |
|---|---|
| Before | 13.0 |
| The wait for its phones begins 2 s before the fence, and its logs are replayed meanwhile | 10.7 |

**The aim of 10 s is missed, and a promise stands in the way.** A close counts every body that had reached a server, and waits 2 × `flush_s` for the phones of a lost one. Nobody can know which those are: the last beat is up to 0.5 s old. The audit and `tests/simulation/test_arrived.py` both hold the seal to those 10 s.
Ending the wait once no resend is under way should give about 6.5 s, by arithmetic. It would drop a phone that needs over 5 s to notice, so it was not built. A `flush_s` of 4 makes the same trade for an operator who wants it.
Beginning the wait 3 s before the fence failed that test's case with a long `fence_after_s`.

**We looked again, and left it.** The seal must come 10 s after the last body that the frozen server may have had, and that body may have come as the close began. So with the default `flush_s` no design closes within 10 s, unless every invited phone is counted. The 0.7 s that are left are the close itself.

**At the release it stays missed,** and `tests/known_issues/test_servers.py` shows it, at 10.9 s. A default `flush_s` of 4.5 would meet the figure for a small model, and only by giving the frozen server's phones less time. They have none to spare: a phone notices a silence after 4 s, and 4.2 MB then take 7 s at 5 Mbit/s.
Only a server that named each phone in the ledger before it asked for the body would let a close know whom to wait for. That is a write before every body, where claims now wait to share one. We did not build it.

## At the release of 0.7.0

We meant to measure a frozen and a slow leader, at a crest and at a close, three times each. **That failed: other fault tests shared the cores, and we stopped after three runs.** These are all that we have, each a single run, and none is a figure for the manual.
The command was `layerfold bench --model small --lean --tls --paced --cdn --phones 30000 --seconds 30 --crest 2 --aggregators 4 --storage-nodes 3 --processes 1 --kill leader --blow BLOW --timeline`, with `--seconds 24` on the shared cores. That is 50 uploads a second.

| Source | Cores | The leader | Counted | Receipt p99, s | Longest, s | Close, s |
|---|---|---|---|---|---|---|
| `ad7b4aa2` | Three, on a loaded machine | Frozen at the close | 1,522 of 1,500 | 1.9 | 4.2 | 12.5, of which 10.8 before the seal |
| `7317e268` | Four, shared | Frozen at the crest | 1,195 of 1,200 | 4.7 | 4.9 | 7.7 |
| `7317e268` | The same | Slow at the crest | **653** of 1,200 | 3.3 | 3.6 | 4.9 |
| `7317e268` | The same | Frozen at the close | About 620, when we cut it off after 100 s | | | |
| `ad7b4aa2`, with `--models 4 --phones 60000 --seconds 40` in place of the load above | Three, on a loaded machine | Frozen at the crest | **2,550** of 4,000 | 3.3 | 8.7 | Not noted |

The rounds that fell short had full cores, and admission is meant to shrink those. We did not show that this was the only cause. The targets of 3 s and 10 s must count as missed.

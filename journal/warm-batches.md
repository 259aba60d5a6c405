# Batches that stay on when the loop is busy

**Problem.** With 32 models a phone cost an aggregator's loop 3.5 ms, and three quarters of that was its own requests. The aim was half. The profile is flat: an update makes about 2,500 calls of Python functions, and only the signature is over 3%.

All figures are from a shared EPYC that was fully loaded by other work, so only runs side by side compare. `experiments/phones_path.py` is the rig: one aggregator, TLS, bare sockets for phones, and no close. Each pair was run once.

## What we found

We timed each step of the loop, and sorted the times by how many steps of the same kind had come just before. In µs, with 32 models and 190 phones a second:

| Step | First of a run | 2nd | 5th to 8th | 17th to 32nd |
|---|---|---|---|---|
| A check-in, to its answer or its task | 689 | 503 | 367 | 273 |
| An invitation | 369 | 266 | 206 | 159 |
| An upload's head | 119 | 54 | 39 | |
| A body's last byte | 184 | 109 | 72 | 62 |
| A receipt | 233 | 123 | 92 | 89 |

So a step costs 2.5 to 3 times as much alone as in a run, and gains little more after 30. Batches exist for that. But **they were on for 5 of 30 seconds,** and for 1 of 30 in another run. Three rules ended them just when the loop was busiest: any one model's long commit, any model's lost member, and a crowd of 256 on kept connections.

## What changed

- **A busy server shortens its batches, and does not end them.** The period halves at 192 requests a batch, down to a quarter. A lost member also gives a quarter. A commit's time is no longer read, so one model cannot end the others' batches.
- **The door's threads send every answer.** The loop used to take that step itself in a batch, so as to wake no thread. The threads nap in a batch anyway. That deleted a second poller, and the rule about a crowd.
- **A batch's signatures are checked together on a thread,** by one native call of 15 lines. It only notes that a key signed a token. Keys, dates and claims are judged as before, at the time of the answer.
- **A full loop takes up to 64 requests of a kind at a time,** not 16. It still halves that when a turn is long.

| Side by side | Before | After |
|---|---|---|
| The first three, 32 models, 200 phones a second: the loop, ms a phone | 3.57 | 3.16 |
| ... all servers | 6.33 | 5.95 |
| The same with 10 models and 40 ms, and with [fewer ledger calls](fewer-ledger-calls.md): the loop | 2.94 | 1.90 |
| ... handshake threads | 1.15 | 0.85 |
| ... all servers | 5.21 | 3.84 |
| ... receipt p99, s | 2.74 | 2.87 |
| The last alone, in turns: check-ins served of a flood of 7,000 a second, beside a busy round, with no TLS | 4,350 | 6,395 |
| ... phones counted | 4,866 | 4,814 |

We did not time the first three apart. In that flood 0.6.0 served 3,836 and 0.7.0 served 4,028, and at 4,000 a second all three served every one. So we found no step back in 0.7.0 there.

## Not taken

| Try | Result |
|---|---|
| Signatures in the handshake threads | Not built again. They would check every token of a rush, where the loop turns most away unchecked, and they run at a low priority. |
| uvloop, once more | The loop: 3.08 against 3.16, which is within the noise. |
| Requests with no task or timer of their own | Not built. Tasks, timers and futures are about a tenth of the loop, and the steps would have to be written a second time, or the upload's path rewritten. |
| Smaller stages | Not built. Judging a token takes 3 µs in a tight loop and about 20 inside a batch, so there is more to gain. But the steps that read no state are a twentieth of the loop. |
| Compiling the path with mypyc | Not tried. It is 5,000 lines, and so no small native module. |

**Wrong guesses.** We expected wake-ups and timers to be the cost, and they are a tenth. A sampling profiler from outside blamed every call that gives up the GIL, and one from inside blames the first small function after the real work. Only the times by position showed the cause.

**What stands in the way.** Two thirds of the loop is straight Python, in pieces of 1 to 3%. Two handshakes a phone take another 0.9 ms, [in OpenSSL](cost-of-a-handshake.md).

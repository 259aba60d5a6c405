# The GIL and the way from a body to its sums

## The problem

Flat out, an aggregator counted about 200 updates a second, and with small bodies its commits could be 20 s apart.

## The lock

Every update queued for the lock on the sums. An asyncio lock passes on once a turn of the loop, a busy loop turns slowly, and the commit waited behind them all.
Now the first update of a batch takes the lock for all of it. A prototype of this change took 256 senders of small updates from about 45 a second to 248.
`tests/simulation/test_shared_folds.py` counts the turns.

## One native call

A checking thread gave up the GIL once for each layer, and probed each layer with the GIL held. `_kernel.examine` now measures and probes all layers and gives it up once.

**We could not show a gain.** `experiments/examine_calls.py` checks 4 MB updates beside a busy main thread. In six turns at a load average of 70 on 32 cores, it took 2.2 to 4.4 ms an update
with a call for each layer, and 1.7 to 3.6 with one. On a machine that full the main thread is often not running, so the GIL is free when it is wanted.
It stays because it takes the probes out from under the GIL, which that experiment leaves out.

A prototype also matched the header natively against the bytes that our own client writes, and gave 250 a second against 192 with the hash moved too. That is a second parser of phones' input, in C.
In a profile of the GIL, flat out, the Python parser was 14% of it, and 4 of those points were tensors' sizes being worked out again for each update. Those are now kept for the round, and the second parser was not built.

## What is left

`layerfold bench --lean --tls --model small --senders 256 --aggregators 1` counted 240 a second at a load of 57. The loop took 2.1 ms of processor for each update, handshakes 0.5, and all other threads 1.0.
No function has more than 6% of the GIL. So one aggregator stops below 470 a second on that machine, and 1,000 needs three or more, which was not run.

At the customer's pace, over half of the worker threads' time is sending pieces to storage. Folding is 9%, sealing 6% and checking 3%.

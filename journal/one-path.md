# One path for bytes

## The problem

Every fast path worked only without TLS. With it, an aggregator had one core for downloads, uploads, handshakes and the ledger, and
the ten-minute round counted 345 of 5,000 phones. Python's TLS takes the GIL for each 16 KiB record, and often links OpenSSL 3.0,
whose AES-GCM runs at 5 GB/s where a current one reaches 21 to 25 with AVX-512.

## Options

Server core-s a GB at phones' speeds, from an earlier survey with OpenSSL 3.6. The last column is reasoning, not measurement.

| | Receive | Send | Why not |
|---|---|---|---|
| asyncio; uvloop | 0.52; 0.47 | 0.36; 0.34 | One core. |
| aiofastnet | 0.37 | 0.26 | It holds the GIL, so more cores need more processes. Every check-in and upload would then cross to the process that has the sums, and pay for Python twice. It uses Python's OpenSSL. |
| `ssl` sockets in threads | 0.40 | 0.25 | 1.72 for fast uploads, from passing the GIL. A thread a transfer cannot finish the oldest first. |
| nginx in front | 1.37 | 0.30 | A second program, and a second copy of every upload. |
| **A C loop in threads** | 0.31 | 0.23 | Chosen. It parses nothing: OpenSSL does TLS and aiohttp does HTTP. |

## Whose OpenSSL

Linking the system's needs its headers, and is slow on Debian 12 and Ubuntu 24.04. Borrowing Python's fails where that is linked
statically. But `cryptography`, already a dependency, carries a current one, and its bindings give the address of each function.
So `support/wire/openssl.py` hands twenty addresses to the C module, and pyOpenSSL builds the contexts. Anyone who installs with pip has the
fast cipher. The price is a pin on both packages, and that TLS is patched by upgrading a wheel.

## Each change by itself

`experiments/link_costs.py`: core-s a GB at one end of loopback, medians of five, on a Zen 5 machine at a load of 50.

| Step | Receive | Send, Reno | Send, BBR |
|---|---|---|---|
| Plain, for scale | 0.11 to 0.16 | 0.17 to 0.26 | 0.22 to 0.30 |
| OpenSSL on the socket, corked | 0.43 to 0.51 | 0.43 to 0.46 | 0.70 to 0.73 |
| Read 256 KiB at once, and keep OpenSSL's buffers during a job | 0.28 to 0.33 | 0.42 | 0.75 |
| Also write 256 KiB at once | 0.30 to 0.56 | 0.43 | 0.43 to 0.52 |

- We had reckoned a system call for each record at 0.02 core-s a GB, too little to bother with. Reading in batches gained six times that.
- Writing in batches gains nothing under Reno. Under BBR some of its gain may only have moved to the receiver.
- Session tickets took 46 of a handshake's 298 µs. They are off. A new connection took 700 to 800 µs before.
- One malloc arena, chosen earlier to save memory, had threads spend 4.4% of a busy aggregator on its lock. With six that is gone.
- Reno on loopback, `sendfile`, and a thread for each plain transfer are gone. `experiments/socket_threads.py` and `receive_loop.c` keep the last.
- Downloads now come from memory. A file would cost a copy, and tie them to the scratch disk.

**The roofline.** In a paced round's download threads, copying (mostly the model out of main memory) is 20%, the kernel's zeroing of socket pages 16%,
the cipher 16%, and the kernel's own copy 6%. Most of the rest is TCP and wake-ups. The estimate of 0.15 to 0.19 counted only the cipher and one copy.

## Small updates

One aggregator took only 100 lean updates a second, and phones sent two thirds more bytes than were counted. The limit was not the processor. A commit's list was
reserved at three times its real size, and the commit under way counted against the next, so 520 updates filled it. Claims also left every 60 ms, which
made folds small. With both mended, 4% is sent again, which is the churn. The GIL is now the limit. Its profile is flat: checking a body is 24%, the check-in 9%, and no other part over 5%.
More aggregators on the machine are the way up, until the machine is full.

[The earlier figures](earlier-figures.md) have every whole run, and [the targets](speed-targets.md) say which were missed.

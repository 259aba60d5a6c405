# The floor under a download, and its memory

**Problem.** Download threads were 48.5 of a lean round's 179 core-s, at 0.73 a GB, and we wanted 0.5. A peer that stopped reading also kept up to 4 MB of the kernel's memory, outside `memory_mb`.

All figures are core-s a GB from `experiments/download_costs.py`. "Zen 5" has AVX-512 and was at a load of 20 to 45, where runs side by side agree within 1%. "Zen 3" ran nothing else, but its host was noisy.

## The floor

`--floor` times one pass of AES-128-GCM from the model into a warm buffer, and one plain send from a warm buffer to the same readers.

| | Cipher | Send | Floor | Before | Now |
|---|---|---|---|---|---|
| Zen 5, side by side | 0.21 | 0.18 | 0.39 | 0.53 | 0.50 |
| Zen 3, three runs in turns | 0.28, 0.45, 0.48 | 0.17, 0.17, 0.16 | 0.45 to 0.64 | 0.84, 0.72, 0.86 | 0.69, 0.70, 0.72 |

**On Zen 3, 0.5 is missed, and is about the floor itself.** OpenSSL has its wide AES only for AVX-512, and this kernel zeroes every page that a socket takes.
On Zen 5, copies were 24% of the thread, the cipher 16%, OpenSSL's work for each record 17%, the socket's pages 18%, and interrupts 8%.

## Ways to send

`experiments/send_ways.patch` draws a way for each step within one process, so all meet the same noise. Zen 5, as a part of the released way's cost. The first run is good to about 3%, and the second to 1%.

| Way | 50 s | 130 s |
|---|---|---|
| A socket BIO, so no copy out of OpenSSL but a system call for each record | 1.03 | |
| The same, corked | 1.03 | |
| `MSG_MORE` | 0.99 | |
| Batches of 64 KiB | 0.99 | |
| **Batches of 128 KiB** | 0.96 | 0.98 |
| Sending from the memory BIO's own buffer, and emptying it by reading it onto itself | 0.97 | 0.97 |
| Prefetching the next record: whole, in halves, or only its pages' heads | 1.01, 1.03, 1.02 | |
| A non-temporal prefetch of the next record | 0.96 | 0.95 |
| **The same for the record in hand** | | 0.93 |
| The next record's, with 128 KiB | | 0.92 |
| The next record's, sending from the BIO | | 0.92 |

So a prefetch does not hide the wait for memory. It helps by keeping a stream that is read once out of the cache. Sending from the BIO adds nothing to that, and leans on an overlapping `memcpy`.
Between whole processes the two chosen ways gained 4%, not 8%.

| Closed | Why |
|---|---|
| A BIO of our own, or a pair | `cryptography` 51 exports only its modules' entry points. Its bindings lack `BIO_meth_new`, `BIO_s_bio` and `BIO_ctrl`. |
| Linking another TLS library | The system's is OpenSSL 3.0 here, which lacks the wide AES and shakes hands far more slowly. Building one into the package would take TLS patches out of the operator's `pip`. |
| `MSG_ZEROCOPY` | In a prototype it took 11% off the sender and doubled the reader's cost on loopback. A buffer must also outlive its connection, and counts against `RLIMIT_MEMLOCK`. |
| TLS in the kernel | It would make one pass of three, and is the thing to try next. These kernels are built without it. |
| Entropy coding | By arithmetic it saves 8% of the bytes, for a new format and a slower decoder on the phone. |

## Memory

The download lane has a tenth of `memory_mb`, shared out much [as the uploads' is](one-stranger.md#kernel-memory), and a link's share is its `TCP_NOTSENT_LOWAT`. Bytes in flight are not limited, so a long link stays full.
A file smaller than a share would go into the kernel whole, and its job would end with the memory still held. So the limit falls to three quarters of what is left to send.
A slow phone may then read for minutes before the kernel takes more, so a stall is judged by what it has acknowledged.

Each wake-up costs, so a budget does too. Zen 5, side by side with 0.51 to 0.55 for no limit:

| | Over no limit |
|---|---|
| A budget of 1,000 MB | 1.01 |
| 144 MB, the default | 1.03 |
| 32 MB | 1.36 |
| 144 MB, with no fall at the end | 1.01 |
| 144 MB, with the prefetch and 128 KiB | 0.98 |
| **Also waking when a quarter is left, not a half** | **0.96** |

Those were at 7 phones a second. Paced rounds on Zen 3 then showed 57 and 65 core-s of downloads, where there had been 48.5, though on other hosts and not in turns. A wake-up costs
more on an idle machine, so we counted them, at that round's 14 phones a second. Small shares, and the short last steps of every download, had been cancelling the nap:

| Zen 5, side by side | Wake-ups a second | Core-s a GB |
|---|---|---|
| No budget | 102 | 0.542 |
| A link's share is a 64th of what is left | 154 | 0.524 |
| A 16th | 110 | 0.510 |
| A 64th, and the last steps do not count as hurried | 112 | 0.531 |
| **Both** | **73** | **0.505** |

The Zen 3 figures at the top are from before this. With a 16th, about a hundred stalled peers used up the budget, so a share must now [be earned](bugs/stalled-readers-hold-the-kernels-budget.md).

A nap of 40 ms cost 6% more than one of 20, since more links then count as hurried and cancel it. Napping whatever the links' speed would gain 2 to 6%, and would hold a CDN to one buffer a nap.

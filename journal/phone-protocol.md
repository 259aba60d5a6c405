# One protocol in two languages, and a turn that survives a kill

**Problem.** The [trainer](phone-trainer.md) could not check in, download or upload. Those rules are where phones' bugs have been, and the Java example showed what a second copy costs:
it kept falling behind the Python client, and still had a known bug that the other had lost.

## Keeping two clients alike

| Option | Verdict |
|---|---|
| Only C++, with Python calling it | One copy. But every `pip install` would need a C++ compiler and libcrypto's headers, and the load generators would need a thread for each of thousands of phones. |
| A table of states and events in each language | The rules nest: a check-in fetches a manifest, which meets a new certificate, which fetches a keyring, each with its own retries. A table would keep that stack by hand. |
| **Straight code whose every request, wait and draw goes through a `World`** | Chosen. In Python the coroutine is the state machine, and one `send(None)` runs a whole transcript with no event loop. In C++ the calling thread's stack is. |

The Python split changed no rule, and the client's tests passed with three imports and one patched clock moved.

Transcripts are recorded against a function that plays the servers, and not against a cluster. A cluster's keys and times differ in every run, so each recording would have rewritten every file, and a change could not be read in the difference.
They hold each request's headers and time limits, and each wait. Each scene asserts its point as it is recorded, or recording again would bless any mistake.

Scenes show only what someone thought of. So the Python machine is also run through seeded storms, in which a third of the exchanges fail, and the C++ must repeat each line.
The first build differed in one scene: it remembered a checked manifest by its name, where Python includes the signature. The first 300 storms found nothing more, and I wrote that they had found nothing. Storm 487 showed that the C++ kept an error page on disk as the start of a file. Storm 1,083 shows the Python client doing the like, which costs it one request and is not mended. Parts and 8-bit releases, which came to the Python client meanwhile, were ported from their scenes.

The C++ machine has no network or clock, but it writes downloads straight to a folder. A phone cannot hold a file in memory as the Python client does, and a pretend disk would have tested less.

Every test passed while the protocol and the trainer each had a `Head` and a `Source` in one namespace, which the linker may merge without a word. Only the fuzzer's build included both, so it now includes every header.

## What the app supplies

The first sketch passed five time limits to the app's HTTP. Each of nine makers would then have written the rules for silence again, and no HTTP library has "since the server took the last byte".
So the app sets no limit. It polls once a second, and the library says whether to go on. Cancelling comes the same way.

The answer is pushed to the library, because libcurl and URLSession cannot be pulled from. An exception is kept until the app's code has returned.

| HTTP | Trap |
|---|---|
| `HttpURLConnection` | The JDK's refuses `PATCH`, so it could not have been tested here. |
| OkHttp | It may repeat a request whose link broke, as [aiohttp does](client-retries.md), so an interceptor refuses a body's second offer. It cannot stop waiting for `100 Continue`, so after such a silence the next upload asks for none. |
| Any Java | It cannot ask what the other end has acknowledged. The send buffer is cut to 64 KiB instead. Linux doubles that, so I expect about 10 Mbit/s at 100 ms. That was not measured. |

Ed25519, SHA-256 and AES come from libcrypto. libsodium is smaller, and has no AES in counter mode, which sealed files need.

## Killed at any point

One small file holds all that a phone remembers, with a hash, and is replaced whole.

| Saved | Before | After a kill |
|---|---|---|
| The checked invitation | The download | A look-up tells if its round is still open. Checking in again would be taken for coming early. |
| The body, and then its digest | The first byte is sent | It never trains again for that round. If the body is damaged, it still asks for the receipt. |
| Which server was offered it | Each change of server | It asks that one how much it holds. |

Training is not saved, since its deltas are larger than the body. Downloads are never synced: they are hashed before use.

The test has `strace` kill a phone at each `rename` and `fsync` in turn, and at every third send and seventeenth write. Every phone is then counted once, with no conflict.

A release's files stay until two others have come. With one, a kill between the library's return and the app's noting the paths would leave the keyboard with no model.

## Masks

The library links the servers' C for the arithmetic, and has its own reader of terms and writer of envelopes. Masked bodies are random, so no transcript can hold one. Real holders are the check: a bucket opens only if ten envelopes, boxes and sets of shares are exactly right.
Debian's libcrypto has no HPKE, which came in 3.2, so its key schedule is a dozen lines over libcrypto's X25519, HMAC and AES-GCM.
A second reading compared that and the library's BLAKE3 with Python's packages, in builds by GCC, Clang and with UBSan: BLAKE3 on 5,415 lengths up to 8 MiB, whole and in pieces, its other two modes on every length of input, and 1,203 sealed messages. All agreed, and 14 keys of small order were refused.
It also failed 35 calls to libcrypto in turn. A failed key agreement was taken for a key of small order, so a body could go out with an empty box, which told nothing and was refused. That now fails on the phone.

My first test held the published step to 15% of the `Trainer`'s, and it was 18% off. I took that for the rounding of a small bucket. But the step's projection on the `Trainer`'s, which rounding leaves alone, was 0.857. The servers cut a first bucket whose phones all agree to 0.855, by design. In later rounds it is 0.999 to 1.001, and the test now holds the projection to 1%.

The rotation mixes a whole layer, so one layer is in memory as float32, where every other step goes in pieces. That took distilgpt2's turn to 154 MB. The layer now comes out of the spare memory, which gives 124 MB, for 351 MB more read and 117 MB more written.

## Cost

[The manual](../docs/phone.md#cost) has the figures. Training alone peaks at 91, 118 and 112 MB, with deltas within 1.6e-3 of the `Trainer`'s. A whole turn with TLS adds about 9 MB on the two larger models, which leaves distilgpt2 only 2 MB under the goal of 130.
The ratios to the `Trainer` are higher than [before](phone-trainer.md), up to 0.77 against 0.68. The library's seconds are no worse, and the `Trainer`'s are better.

`make phone-demo` ran once, in 145 s on three shared cores. Three rounds took the held-out loss from 3.426 to 3.402. The phone that was killed after 6.0 MB sent the rest in 1.4 s.

## Still open

A CDN that trickled weights held either client until it was cancelled. Downloads now have [a least rate](bugs/a-trickle-held-a-phone.md).

Two differences were mended later. At storm 1083, Python's cache kept bytes that had failed their hash, and resumed from them once: both now forget them, and 2,500 storms agree.
And only Java sent an upload's start again after two failed look-ups. Both machines now ask the server that holds the start a second time if the link breaks at once.

# TLS records of our own, over a library's cipher

**Problem.** Downloads were 65 of a paced round's 208 core-s, against a floor of 43. Uploads, pieces and copies of a version cross TLS too. As we could call it, OpenSSL copies each byte three times around the cipher: into its
record, into a memory BIO and out again. The rule was to make records ourselves only if no library's record layer came within a tenth, and never to write the cipher.

All figures are core-s a GB, on a virtual Xeon (Emerald Rapids) that others were loading.

## The candidates

`experiments/record_layers.py` seals a model of 36 MB under AES-128-GCM and sends it over loopback. Every way takes a megabyte in turn, so all meet the same noise. Each library got the best of the prefetches that we could
fit around it. These are medians of three turns, between which the whole table moved by up to 12%. The last column masks AVX-512, as on a Zen 3.

| Way | Sealing | With the send | Without AVX-512 | `pip` can install it |
|---|---|---|---|---|
| The send alone | | 0.134 | 0.130 | |
| **A library's records** | | | | |
| OpenSSL 4.1.1, as 0.6.0 calls it | 0.482 | 0.641 | 0.817 | Yes |
| The same without its prefetch | 0.308 | 0.486 | 0.676 | Yes |
| OpenSSL 4.0.1 with a BIO of our own | 0.251 | 0.434 | 0.626 | No: `cryptography` hides `BIO_meth_new` |
| s2n over AWS-LC, from `awscrt` 0.38 | 0.239 | 0.427 | 0.611 | Yes |
| BoringSSL of gRPC 1.86, with a BIO of our own | 0.194 | 0.375 | 0.399 | No |
| **Our framing, over a library's cipher** | | | | |
| OpenSSL's EVP | 0.172 | 0.352 | 0.524 | No: hidden too |
| AWS-LC | 0.167 | 0.341 | 0.470 | No: `awscrt` exports only s2n |
| BoringSSL | 0.154 | 0.323 | 0.349 | No |
| ipsec-mb 1.3 | 0.158 | 0.333 | Not run | No |
| Intel's `ipp-crypto` 2026.2 | 0.163 | 0.336 | 0.408 | On x86-64 |
| **The same in strips of 1,536 bytes, fetching ahead** | **0.147** | **0.300** | **0.391** | |

The best record layer costs a quarter more than the last row, and the best that `pip` can install 42% more. **Without AVX-512, BoringSSL's records tie with ours,** and without the strips they are within 12%. If its makers published
a wheel, it would deserve another look.

Not measured: TLS in the kernel, which these kernels are built without; picotls, of which we could get no current build; and rustls, which we could get only at 0.20, without wide AES. Neither library has a wheel that C can call.

## Wrong guesses

- **0.6.0's prefetch was its largest cost here.** A non-temporal prefetch of the record in hand had [gained 7% on a Zen 5](download-floor.md#ways-to-send). On this Xeon it was 41% of the download thread. A hint that is tuned on one maker's
  processor needs a run on the other's. The new one is an ordinary prefetch into the second cache, and **has not been timed by itself on an AMD**.
- **We expected the ciphers to differ.** With AVX-512 all five are within 12%, because each waits for memory. What pays is to fetch the next record between short calls, which only our own framing can do. All of it at once
  gains nothing, since the prefetches then queue as the loads would. Fetching inside a BIO's copy made BoringSSL 14% dearer.
- **We took the library to be the faster wherever there is AES.** With its features masked as on a Skylake it costs 0.48 against OpenSSL's 0.66, but as on a Zen 2 it costs 0.94 against 0.78. So such processors stay with OpenSSL.
- Batches of 64, 256 and 512 KiB cost 0.360, 0.329 and 0.347, against 0.336 at 128. We kept 128.
- An earlier prototype had an AES-GCM of its own, and cost 0.66 of OpenSSL on a Zen 5, or 0.47 without AVX-512. A library's cipher reaches 0.47 and 0.48 here, so there is nothing to buy with that risk.

## The handover

OpenSSL does the handshake, and tells its traffic secrets to a key-log callback. The danger is in what it does not tell: how many records it has already sealed under them, as tickets, and whether the peer asked for short records.
Too low a count would use a nonce twice.

| Option | Why not |
|---|---|
| Count records and read extensions in a message callback | It trusts the order of OpenSSL's callbacks in every later release, and a new extension could shorten records unseen. |
| Take over sending only, and late | OpenSSL would still answer key updates and send alerts, with stale numbers. |
| **Have OpenSSL seal one full record, which is never sent, and open it** | Chosen. It proves the key, the number and the length at once. If it does not open, the link fails. |

OpenSSL's connection is then freed, so only one place can make a nonce. TLS 1.2, ChaCha20, Arm, and processors with neither VAES nor AVX-512 stay with OpenSSL. So do the simulated phones, which makes every benchmark and storm a test against it.

A key is replaced after 2^23 records, and the peer is asked to replace its own after as many. Requests for new keys are answered once, before the next data, so reading never has to write anything but a last alert.

## How it is checked

| Test | What |
|---|---|
| `tests/support/test_records.py` | Every short length, against records made by hand. 29 kinds of unsound record, each with its alert. 200 odd streams, which OpenSSL must read and end alike. The cipher's code for two older processors. |
| `tests/support/test_other_stacks.py` | Java, GnuTLS, BoringSSL and Go, with keys that last 12 to 40 records. |
| `tests/fuzz/records_fuzzer.c` | libFuzzer, with a toy cipher so that the sanitizers see every access. Its first run found the cipher's state misaligned, and 429,000 more found nothing. |

A model that did not write the code then read it, and ran nothing. It looked at the numbers at the handover, lengths, padding, opening in place, key updates across records, the order of alerts, and which assertions a peer can reach.
It found no break. It did see that the sample is the key stream of the first real record, and stayed in the thread's memory. It is now wiped.

## In a round

`layerfold bench --paced --tls --lean --phones 850 --speed 2 --check-ins 50 --set invite_s=61`, on three cores of the shared Xeon, in turns, with seeds 11 to 13. Each downloaded 33 GB, and all were verified.

| Core-s | 0.6.0 | Now |
|---|---|---|
| Download threads | 20.5, 21.5, 24.1 | 11.9, 12.9, 12.8 |
| Upload threads | 1.80, 1.77, 2.07 | 1.31, 1.44, 1.43 |
| Handshake threads | 1.35, 1.35, 1.52 | 1.39, 1.51, 1.47 |

Downloads cost 0.58 of what they did. By the first table, dropping the old prefetch would by itself have given 0.76 on this processor.

On a quiet Zen 3, one run of `experiments/download_costs.py` gave 0.43 core-s a GB, against 0.72 for 0.6.0.

## What is left

In a paced round the download threads spend 0.37 core-s a GB. The cipher, with its wait for the model, is 0.15. The kernel is most of the rest: 0.10 to clear the pages that a socket takes, and 0.04 to copy into them.

Only sending from our own pages avoids those two. But sealing into a ring of 128 MB and then `sendfile` cost 0.28 against 0.25, since the cipher then waits to write as well. It is also unsafe, and
`MSG_ZEROCOPY`, which is safe, writes to the same cold memory. **So the wall is one core's speed to memory: a download reads the model once, and writes a socket's pages once.** Only [sealed files](sealed-downloads.md) or a CDN do less.

## What it costs

`ipp-crypto` is 18 MB to fetch, and has no wheel for musl, which no marker of `pip` can tell from glibc. It chooses its code by the processor's features and not by its maker (`cpinit.c` in its source).

# Making and checking 150 GB a round

**Problem.** A benchmark round is 5,000 updates of 30 MB, and the large one is ten times that. The generator shares a machine
with servers whose floor is about 0.5 core-s per GB, and every round must be verified bit for bit. Drawing random
values costs 3.4 core-s per GB on the machine below, several times what the servers should spend.

All figures here come from a 32-core virtual machine at a load average of 50 to 85, where the same work costs about
twice its quiet price. Trust the ratios.

## Making updates

An update is a fresh safetensors header followed by whole layers from a pool of files, three variants of each layer (540 MB in all).
The header has the phone's name and its own example count, so every digest differs and so do the multipliers.
The pool comes from a seed, so load machines and the verifier each build their own in under 3 s.

| Way to send (`benchmarks/generator_ceiling.py`, as it was then) | Generator core-s per GB |
|---|---|
| `sendfile` from the pool | 0.67, 0.72, 0.70, 0.70 |
| Writing from the mapped pool | 0.72, 0.85, 0.78 |

We expected `sendfile` to halve the cost, and it saves about a tenth. Hashing the body is 0.43 of the 0.70, and much of the
rest is presumably TCP, which on loopback runs in the sender. The copying runs even reached the higher rate (2.2 and 2.4 GB/s against
1.7 and 1.8, four processes), when each process was getting under half a core. So that comparison says more about the scheduler, and
wants repeating on a quiet machine. `sendfile` stayed until figures had to have TLS, where it is no use.

Ways to avoid the hash, none of them built:

- *Reuse a hasher's state.* The header comes first and differs by phone, so no two bodies share a prefix.
- *A few hundred whole bodies, each sent by many phones.* Then a server that mixed up two phones, or keyed anything by
  digest alone, could pass.
- *Hash before the clock starts.* This only moves the work, and needs to know which phones will be invited. Bodies over 8 MiB are hashed
  in threads, off the event loop. In the first full round the busiest loop was 40% used, and senders spent 5% of their time making updates.

## Checking

Phones that sent the same payload with the same multiplier round to the same integers, so the checker rounds each such pair once and
multiplies. It uses NumPy, not the servers' kernel.

| Phones | Layers sent | Distinct (payload, multiplier) | Core-s to verify |
|---|---|---|---|
| 5,000 | 19,898 | 4,520 | 20 |
| 50,000 | 199,111 | 9,633 | 59 |

Those are first-round weights. Later rounds have more distinct weights, and at worst cost about 5 ms for each layer sent.
A slice's record therefore needs only receipts and the manifest, and no totals travel between machines.

## Downloads

A round's cold downloads are 900 GB. Through the real client, at 1.4 core-s per GB, they would cost several times what the servers
spend. The generator asks for the same files over a bare socket of the phone's own, and throws the bytes away. It checks
status and length but not content, which the client's tests cover.

## Lean updates over TLS

The aim is 1,000 updates a second with the generator on the same machine. A 4.2 MB update cost it 11.5 ms. In a profile, 29% was
encryption in Python's OpenSSL 3.0 (2 GB/s here) and 12% was handshakes.

| Change, at a load average of 12 to 50 | Generator ms an update |
|---|---|
| Pieces of 8 MiB, 256 KiB and 64 KiB (a short run) | 12.3, 12.0, 11.5 |
| Python's TLS, in turns with the next row | 11.0, 10.4 |
| The real client over the servers' native link (`sim/phones/connector.py`), with fewer garbage collections | 7.5, 7.1 |

We guessed that large pieces were falling out of the cache, and that was hardly so. Of what is left, about two fifths is the interpreter
running the real client, and a quarter the kernel. So 1,000 a second needs about eight cores of load. A bare sender would be cheaper, but it would no longer
test the client's retries, which the bench's churn relies on. A 37 MB download over TLS adds 25 ms.

Its tasks, threads and notes were [later trimmed](flat-out.md#the-generator), which took a sixth off its cost.

A packed payload has only a few thousand distinct values. The checker rounds each of those once for each multiplier, and then looks the layer up.

## Two measurements that were wrong at first

- **The delay from a kill came out negative**: -5.6 s and -7.5 s. The calm round ran first and paid for the cold start. Now only the
  second halves of the two rounds are compared, and the kill falls at the halfway mark.
- **A duplicate's wait ran until its second copy was answered.** On a phone's link that is half a minute, for enough phones to set the
  99th percentile. It now ends at the first answer.

## What "on time" means

It would be easy to call an update on time if it arrived before the round closed, and then score nearly 100%. We use the
phone's view: its link and its training fit the `deadline_s` that it was given. By that measure the first paced rounds counted only 86% and 78%,
because the goal closed them while many invited phones were still at work.

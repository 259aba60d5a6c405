# Sealed pieces outside TLS

**This was taken out again,** since [it weakened forward secrecy](bugs/recorded-logs-opened-with-a-disk-and-the-seal-key.md). Release 0.5.0 has its code.

## The problem

Logs and sums are sealed with AES-GCM, cut into pieces, and were then encrypted again by TLS: each byte at both ends.
`python -m benchmarks.storage logs` imitates a lean round's 800 commits, which make 45 GB of pieces. It cost 79 core-s, of a round's 308. A prototype had saved 17 with GMAC tags and `splice`.

All figures are from two cores of a Zen 5 virtual machine at a load of 30 to 40, with the arms side by side.

## The roofline

| Pass, core-s a GB | In the cache | From memory |
|---|---|---|
| AES-GCM | 0.076 | 0.109 |
| GMAC alone | 0.052 | 0.061 |
| XXH3 | 0.017 | 0.048 |
| A copy | 0.013 | 0.091 |

**The cipher is not the cost, which was our first wrong guess.** Leaving it out and keeping its tag saves 0.03 a GB at each end, or 3 core-s a round. The rest of the gain is TLS's
records: two more copies at each end, and a call for every 16 KiB. `memmove` was 5.4% of a profile, beside 6.1% for both ciphers.
Two tags, two copies through the kernel and the node's hash come to about 0.35 a GB, or 16 core-s.

## What was tried

Core-s for 800 commits, sender + nodes, in four runs:

| | 1 | 2 | 3 | 4 | Mean |
|---|---|---|---|---|---|
| In TLS | 33 + 46 | 31 + 45 | 33 + 46 | 34 + 51 | 79.8 |
| **Outside it, with GMAC, by `send`** | 27 + 39 | 24 + 38 | 28 + 39 | 27 + 40 | **65.5** |
| The same by `vmsplice` and `splice` (`experiments/splice.diff`) | 25 + 44 | 21 + 37 | 23 + 40 | 24 + 47 | 65.3 |

**`splice` does not pay here.** The sender saves 3, and the nodes lose as much, probably because they then copy from cold memory. With a network card the sender's 3 might remain, which we could not measure.
It is also unsafe as it stands. The kernel reads lent pages until the peer has them, even after a close. By then a write that was given up has returned its buffer to the pool, and the next
user may be a phone's decrypted upload. The tag would have the node refuse it, but it would have crossed the wire. That needs a pool that only ever holds ciphertext, and so one more model's worth of memory.

As it shipped, with [cheaper calls](thin-ledger-client.md) and [quieter nodes](idle-cluster.md) too, the benchmark took 64, 62 and 58 beside 0.4.0's 91, 87 and 85.
In a real lean round of 200 phones, every write of a log or a sum left TLS, and none of the version's files did.

What is left above the 16 is not the wire: the sender's coding and its proof, the disk, and Python waking cold for five requests a commit.

## The design

The request's head stays in the connection's mutual TLS. It names the blobs and their sizes as before, and has one more header: a fresh 256-bit key, and a GMAC for each 8 MiB of each blob, whose number is the nonce.
The body follows on the same socket, between two TLS records. The answer is in TLS again. OpenSSL still makes every record, and `storage/bare.py` is all of the new format.

## Why nothing can be forged

| One who holds the wire | Gets |
|---|---|
| Changes, adds or drops a byte | A wrong tag. The key and the tags travel only in TLS, so there is nothing to learn from, and one try has a chance of about 2^-109. |
| Swaps or repeats chunks, or swaps two blobs | The nonce is the chunk's place in the request, and the head fixes each length. |
| Sends an earlier request's body | That request had another key. |
| Plays a head or a whole connection again | TLS refuses it. |
| Cuts the body | The node is still waiting when the connection ends, and removes its temporary file. |
| Adds bytes after the body, or forges the answer | They are read as TLS records. |
| Wants a body to leave TLS, or to go unchecked | The sender chooses, and says so in TLS. A caller without a certificate never gets as far. |

A chunk is checked before it is written, and all are before a file gets its name, a deletion is made or an answer is sent. The XXH3 in a name stops no forger, so
`tests/storage/test_bare.py` gives each blob the name of the bytes that its proxy will deliver. Only the tag can then refuse them, and those tests fail without its check.

## Why nothing can be read

The prototype sent whatever was named `log-` or `sum-`. Reading it against [the promises](../docs/security.md) showed four leaks, besides the lent pages.

| Leak | Answer |
|---|---|
| **Forward secrecy.** The seal key lives for years. Recorded traffic and a key that leaks later would open every update ever sent, which TLS had prevented. | Each round has a random salt in its ledger record, which is part of the key of its logs and sums. The ledger travels only in TLS, and no backup has the record. |
| A log had each update's two lengths in the clear, which show its layers. | They are masked by a keyed hash of the record's nonce, at no cost in bytes. |
| A name says nothing of the bytes. Sums of 0.1.0 are not sealed, and an upgraded open round has no salt. | Only memory that a salted seal has marked may leave TLS (`pages.for_ciphertext`). Slices keep the mark, and parity gets it from its blob. A copy loses it, and goes in TLS. |
| A node writes new blobs over deleted sums' files. One who is still reading the sum may be sent the start of a model's weights. | **Reads stay in TLS.** Nothing is lost: a round without a fault reads no log and no sum. |

We considered hiding only the nonces inside TLS, which needs no new record. But one block of known text, such as a log's padding, gives the nonce to anyone with the key.

A straggler holds views of its memory, so the pool cannot lend that to anyone else. A log's buffer is written again under it, but only with ciphertext, and the tag then refuses the piece.
What a watcher learns is sizes and times, as before, and that the bytes are not TLS. One who has the wire, the seal key and a node's disk can open what that disk's ledger still has salts for, which is more rounds than the disk has logs for.

A second reading followed every byte that gets the mark, every use of the salt and the node's checks through the code, and found no break.

## Firewalls

One that checks TLS's framing will cut or drop such a write. So after a bare write breaks, that node gets TLS for 10 s, then 5 minutes, 2.5 hours and a day, until one succeeds.
So does a write whose tag is refused, since a firewall that changes bytes would otherwise stop every commit for good. A forger gains only TLS by it. A straggler whose buffer was reused can set it off too.
A false alarm costs a fifth more for a while. Behind a firewall that drops in silence, each try holds up a commit until its writes time out, at 15 s. We had only a proxy to try this with.

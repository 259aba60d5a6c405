# Downloads that are encrypted once

A round sends the same 36 MB to over 5,000 phones, and TLS encrypts and copies it for each. That was the largest
single item in a round's cost: about 155 of 449 core-seconds on Zen 3. The bytes already vouch for themselves, by the
signed manifest, so all that TLS adds to them is secrecy, and secrecy can be bought once.

## Where the key comes from

| Option | For | Against |
|---|---|---|
| A key for each round, in the invitation. Names encrypted under it with AES-SIV. This was the prototype. | The server reads a name back, so it keeps no table. | The frozen file, often the largest, is sealed and cached anew every round. Releases and comparisons need keys of their own. The key must be stored or derived alike on every aggregator, and has to be replaced with the others. |
| A key for each version, in its reference | A CDN keeps a release for as long as it is one. | The same for files that versions share. |
| **The key and the hidden name are hashes of the file's name** | No new secret, no new field but an address, and nothing to replace. One content has one ciphertext, so a CDN keeps the frozen file for good. One key can never meet two contents. | The server needs a table from hidden names to names. Whoever already has a file can tell that it is the one being sent. |

The third works because a name was already the secret: it ends in the hash of the bytes, and whoever knows it may
fetch the file over TLS. A manifest's name reaches a phone inside TLS, in the invitation, and the manifest has the other
names. So the key does travel in the invitation, with no field for it.

The table covers only the manifests whose bundles are served, which also bounds the memory. A phone that wants an
older version gets a 404 and goes by name, as after any failure.

What leaks: sizes, and equality with a file that the observer has. For a public starting model that shows which
model it is, and so do the sizes.

## The phone believes nothing from there

On a plain connection a status line can be forged. `Retry-After: 3600` would park a phone, a 404 would end its round,
and a redirect would have it fetch any address. So the sealed place gets one try for each file, no redirect is followed, and
the first failure of any kind sends the rest of that invitation's files to `files_url`.

The price is that an honest `overloaded` also moves a phone to TLS, which costs more. The same limit refuses it there too,
with a wait that it can believe, so the load on the link is not raised, and only those phones pay for TLS.

A cut attempt's bytes are kept, since a large file on a poor link might otherwise never arrive. If they were forged, the
file fails its hash once and starts afresh, exactly as with a damaged cache. The test has thirteen kinds of failure, for manifests and
for weights, against a single aggregator, where there is the least room to try again.

## What a review found

A model reviewing the design found three faults in the first version, before any release:

- **A refusal gave the key away.** With storage down, the 503 said "no storage node gave v0-weights.HASH". That is the price of making the name
  the secret: names had always been free to appear in messages. Every refusal of a sealed request now has fixed words.
- A place that sent five bytes a second was never left, since only silence had a limit.
- A forged refusal of deeply nested JSON raised `RecursionError` in the app. The phone had been told to believe no refusal, and still parsed it.

## The port

The prototype shared the TLS port and looked at the first byte. A port of its own can be left shut, which is the default,
and can have its own firewall rule. "Has no TLS" was the first idea for telling its connections apart, and is wrong: behind a
proxy that ends TLS no connection has any, and the plain port would have served check-ins. So the listener marks its
links, and a marked one never reaches aiohttp or any route but `/v1/sealed/`.

## What to send from

Core-seconds a GB in the sending thread, for 24 files of 1.5 MB over loopback. Medians and ranges of seven turns, on a
machine with a load of about 40 on 32 cores, so only the order counts:

| | Median | Range |
|---|---|---|
| `send` from huge pages | 0.33 | 0.28 to 0.36 |
| `sendfile` from a memory file | 0.48 | 0.39 to 0.59 |
| `sendfile` from a file on disk, written at once | 0.31 | 0.27 to 0.35 |
| **`sendfile` from a memory file, collapsed into huge pages** | 0.30 | 0.17 to 0.36 |

I expected a memory file to be as good as any. It is the worst: Linux gives it 4 KB pages unless an administrator says otherwise, and
taking a reference to each costs more than copying it. `MADV_COLLAPSE` (Linux 6.1) overrides that setting. A file on
disk is as fast, but a stalled scratch disk would then stop the threads that also send everyone else's downloads.

## What it gains

`layerfold bench --phones 1000 --paced --speed 5 --tls --lean --seed 1`, which is a fifth of the customer's round at the same rate, with an aggregator killed halfway. Three runs each, in turns,
on 16 of 32 cores of an AMD EPYC whose other half ran another benchmark. About 39 GB were downloaded, and every total verified.

| Core-seconds | The servers in all | Download threads | The loop | Receipts' p99, s |
|---|---|---|---|---|
| 0.4.0 | 138, 130, 134 | 34.1, 31.3, 30.4 | 33, 33, 38 | 1.90, 1.95, 1.84 |
| This tree, by TLS | 123, 123, 138 | 29.7, 30.6, 32.6 | 31, 32, 38 | 2.06, 2.15, 1.82 |
| This tree, **with sealed files** | 97, 100, 104 | 4.3, 3.9, 4.0 | 31, 33, 34 | 1.79, 2.11, 1.85 |

So a GB costs 0.10 core-seconds in place of 0.78, and the round 0.75 of 0.4.0's. Up to 1% of the bytes went by TLS after all, from the killed aggregator's phones. The tree did not yet have
[pieces outside TLS](bare-pieces.md). The loop and the aggregators' working threads, at about 30 each, are now the largest items. A plain `send` from huge pages was not tried on the quiet machine.

# Shares as records, and a close from live sums

## The problem

At a close every aggregator stored its whole sums, 180 MB, and the reducers read them back. That cost grows with the aggregators,
and all of it goes through storage just when the new version must too. What a stored sum held was parsed from its blob's name.
Hashes proved the bytes, but nothing checked that a total held the updates that the receipts name. And each commit rewrote
every name that its aggregator had, 13 kB.

Unless a row says otherwise, figures are from `benchmarks/close.py` on a 32-vCPU AMD EPYC at a load average of 30 to 65 from other work,
with each server in a network namespace, TLS and 1,500-byte packets. "A tenth" is a tenth of the model on 100 Mbit/s, which takes the links as long as
the whole on 1 Gbit/s but leaves out nine tenths of the arithmetic.

| From `resume` to published, s | Before (`1ad06cc`) | After |
|---|---|---|
| 16 aggregators, 15 nodes, a tenth | 43.8, a first round at a load of 70 | 8.5 for a first round, then 4.7 and 5.6 |
| The same, with one killed as the round closes, with 300 updates in its logs | not run | 11.1, 16.1, 17.7 |
| Three sites, 3 aggregators, 5 nodes, the whole model, delay added by a Python relay | not run | 10.2, 12.4 |
| Ten times the model, 4 aggregators, 3 nodes with files in memory, 1 Gbit/s | not run | 38.1 |
| Loopback, 2 aggregators, 5 nodes, in turns: all servers' core-s | 12.3, 12.5 | 11.4, 10.8 |

In the large close each aggregator must send 1.35 GB of sums and 2.2 GB of pieces, which is 30.5 s of its link. It held 4.0 GB at most.
On two aggregators little is saved, since two fifths of the close's processor time is Muon.

On separate machines, whose 1,500-byte packets cost most of a core, a sound aggregator moved its 190 MB in and 175 out in about 5 s.
Before slow machines were spared, sums packed and connections kept, closes there took 13.5 s on 16 aggregators, 16 s on 32 and 11.8 s across three sites.
Ten times the model took 46 s on 32, where the bytes allow about 29, and its receipts' p99 was 10.3 s.

## The records

A share names its owner, layer, last commit, phones, weight and blobs. Each log has a key of its own, so a commit adds one and deletes a range.
One more key has what the owner's receipts add up to in each layer. That key does three jobs:

- A reducer checks a live sum against it, and so needs no receipts.
- A replay checks its result against it before storing. A double replay is now refused by the product, and not only found by a checker.
- A share that counts too few is a lost share. The separate list of lost layers went.

A transaction may have 128 keys and a model 1,024 layers, so layers share 32 keys. A key for each commit would have been simpler,
but a layer that is seldom trained would pin every later key. The round that is open at an upgrade is converted as it is read, from its receipts:
a transaction for each old owner would have come close to the limit on keys, for a layout that lives ten minutes.

## Why a tag is a count

The danger is an aggregator that folded an update, and then met the seal before its commit. Its memory holds an update that no receipt
names. Membership does not show that, and nor does the number of its last commit. But it folds before it commits, so what it has folded always includes
what it has committed, and equal counts mean equal sets. The count rises before a fold begins, and the first request stops all further folds. So there is no lock and
no copy. The check is by layer, and such an aggregator's other layers are still taken from its memory.

| Planted | Caught by |
|---|---|
| A reducer that trusts any live sum | The check of the layer's total. The round is not published. |
| A live sum tagged as of its last commit | The simulation's history, and chaos's checker (`--plant zombie_live_sum`) |
| A replay of layers that a stored share holds, by `<=` or by no test at all | The replay's own check, both before and after the seal |
| A replay that doubles values and keeps the counts | Chaos's checker (`--plant double_replay`) |

260 seeded storms, on up to seven aggregators and a seventh of them behind firewalls, published 1,475 versions with no failure. Two chaos seeds of 110 s fired 22 crashes,
freezes and lost replies at either end of a request or in a replay, over 79 versions, with no violation. So did seeds on 5 and 15 nodes, a private one on 9 (29 faults in all), and 120 private storms.

## Spreading the work

With one reducer to a layer, the busiest fetches 225 MB on 16 aggregators and 472 on 64, where the mean is 169 and 177. The first plan was to cut layers into chunks.
But a stored share can only be read whole, so each fallback would have been read once for each chunk. Instead a busy reducer asks an idle one to add up a *group of owners*.
The unit stays a layer, tags simply add, and a helper that fails is replaced by doing its group oneself. On 16 aggregators each then read exactly 24 shares.

Two versions of the plan were wrong, and a test over every size from 1 to 64 found both. Groups of at least two left one of 23 reducers with double the work.
Rounding to the nearest left all the remainders to the last of 50.

**Slow machines.** In a round of 50,000 on 32 separate machines, three had half their processor stolen and moved 25 to 35 MB/s. The close took 16 s, of which one of them
spent 14 as a reducer and a helper. We expected their commit times to give them away, but those were 0.62 to 0.76 s like everyone's: admission had already sent them fewer phones.
So the size of their commits was taken as the sign, 18 MB against 25, until [their rate replaced it](planning-the-close.md). They still have to send their own sums, which is 6 s.

**Fewer bytes.** Three bytes a value do not fit: in runs of 256, the benchmark's sums need 22 bits at 30 updates a layer, 25 at 200 and 27 at 1,000. We first judged that
a native packer was not worth 0.3 s of a sound link. But on separate machines every close was bound by bytes, at about 13 ms a megabyte. So each run now travels in the bits that it needs,
which is 15 to 30% fewer, for 2.6 ms to pack a layer and 1.3 to unpack it. Private rounds are sent unpacked, since the length would tell of the values.

## When an aggregator dies

| Way | Price |
|---|---|
| One survivor replays and stores | Up to 1.4 GB through one link, 12 s, and 3 s to store, by arithmetic. Hidden if the close is far off. |
| Survivors divide the logs and store their parts | Every part is a whole model: 15 × 180 MB, more than the logs. |
| Survivors divide the logs and keep the parts in memory | A model's worth of memory and of sending for each dead owner, on every survivor. |
| Survivors adopt the logs into their own sums, by a commit | Free at the close, but a death after the seal still needs another way, and a receipt's holder changes. |

The first is used while the round is open, and the third after the seal. Using the third alone would have deleted the stored replay,
but after a power cut sixteen dead owners would need sixteen models of memory. For that reason more than two are stored even after the seal.

The shared replay is slower than the 7 s that its bytes suggest. From the seal it took 8.7, 13.4 and 14.5 s. The logs share the link with the live sums and
come last, and only then can the parts travel. **So a death in the last 15 s of a round misses the 8 s.** Adding each part to the helper's own live sum would save a third of the bytes, and was not built.

## The flush stays, as a fallback

The plan was to delete it. But behind a firewall every close would then replay every aggregator's logs on every reducer, up to eight times the bytes that a flush stores.
So aggregators greet each other, and one that misses a greeting stores its sums as before. The *receiver* notices, so the ledger carries nothing for it but the warning.
A first version forgot a greeting that came before the ledger had shown its sender. The first close on 16 aggregators took 3 s longer to seal, and the simulation then showed the needless flush. No test had waited long enough to see it.

Requests use a second port, because the phones' port may end at a proxy. At first each had a connection of its own, sixteen at once. Across three sites every one then started cold,
and all layers finished together, so no storing overlapped the fetching. Now layers follow each other on one connection to each owner. On 9 aggregators that gave 23.5 s against 25.9,
but the relay that adds the delay was the limit there, at a load of 90.
A caller checks whichever name the other's certificate has, so certificates of earlier releases serve.

## Not built

| Option | Why not |
|---|---|
| Storing the bfloat16 and 6-bit files after publishing | They are 127 of 577 MB, about 0.2 s of a close on 16 aggregators and 0.6 s on three. Phones ask for them at once, so downloads, backups and repair would each have to derive them. |
| Storing every share again when the storage epoch rises | A restarted node now copies only the pieces that are short, usually none. This would cost 180 MB for each aggregator at each restart. |
| Committing every second | Half as many calls again to the ledger. At 1.5 s, a commit took 0.7 s on 32 machines and the receipt's p99 was 3.0 s, which leaves no margin: `commit_interval_s = 1` is the first thing to try there. |
| No limit on a log's age in commits | At 64, checkpoints came to more than the bytes called for on a large fleet. It is now 256, which only bounds a quiet server's records. |

## A share's record

A share's record gives its owner, its layer, the last commit that it holds, its phones, their weight and its blobs. A commit writes only the records that changed,
and what its owner's receipts now add up to in each layer.

If an owner's logs must be replayed in the close, the reducers divide them. If more than two owners need that, each is replayed and stored by one reducer.

# Receipts in columns, and claims in buckets

## The problem

A model studying scale sent 200,000 real uploads of a tiny model through 0.4.0. Intake was fine. Two things were not:

- After every process was killed, the first receipt took 89 and 117 s, against 13 s at 50,000 phones. etcd's time for one page grows
  with all the keys between the page's start and the span's end, whatever the limit. So reading claims "from here on" is quadratic, and a starting
  node compares three whole copies.
- From the seal to the published version took 6.9 to 10.5 s. The leader made an object of every receipt and walked them five times: for the rules, the
  archive, the scores, the lists' hashes and the learning state.

Both are in what the ledger stores, so they were changed together, with [scopes](model-scopes.md), as one format.

## Claims

| Option | Keys at 200,000 | Why, or why not |
|---|---|---|
| One value for each bucket of phones, rewritten by compare-and-swap | 256 to 4,096 | Every aggregator would contend for every bucket, and etcd keeps each rewritten value until it compacts. A batch of 100 claims would rewrite up to 100 values of kilobytes. |
| An append-only log of claims, decided by whoever reads it | About 4,000 | The ledger would no longer refuse a second claim by itself. "Counted once" would rest on every reader being up to date. |
| Delete a claim once its commit has landed | Only those in flight | The commit's list is then the only thing that refuses a repeat, so a claim would have to compare against every commit. |
| **The same key for each phone, behind one byte of its hash** | 200,000 | The transaction and its proof stay as they are. Any reader can cut the span into even parts without knowing what is in it. |

Only the last was built. The first three were priced on paper: each takes keys out of etcd, and each changes the one guard that the
promise of counting once rests on, to mend what was only a matter of paging.

Without buckets a reader cannot choose bounds, since makers choose phones' names, and they may all share a prefix. `paging.rest_of` takes the two ends of a
full page, sees how many buckets it spanned, and cuts the rest into spans three quarters that wide. So a small ledger is still read in one request.

A round that an older release opened keeps its keys. The round's record says in which format it was opened, and every claim's key follows that, or a phone could be
counted under both.

## Receipts

A commit was a JSON list of receipts, about 550 bytes each. Compressing it would have saved the bytes and none of the time, which went into making and walking
objects. In columns a receipt takes 166 bytes, a bookkeeper holds the columns as they came, and the rules are NumPy over them. Only an answer to one phone makes a `Receipt`.

Each phone's scores were sealed apart, which at the close meant 200,000 calls of AES-GCM on 20 bytes. They are now sealed together for each commit, by maker. That also
stores less: a report no longer lies beside its phone's name.

The plan was to do each pass as commits are read, so that nothing is left after the seal. I did not. A commit that is read may belong to an incarnation that is later
fenced, the leader may change, and each running sum would need a way to be rebuilt. Once the passes were arrays they came to about 2 s in all, which is inside the goal.
At a million phones they would not be, and that is when to move them.

Catching up waited for a poll after every 256 commits. It now reads on at once.

## Figures

`python -m benchmarks.large_book 200000`, single runs on a machine with a load of 27 to 45 on 32 cores, in seconds:

| | Plain | Private |
|---|---|---|
| All storage nodes ready again | 22.1 | 22.1 |
| A bookkeeper catches up | 1.57 | 1.47 |
| The rules | 0.82 | 0.15 |
| The archive, its hashes, the scores and the learning state | 1.36 | 1.27 |
| Turns | | 0.34 |
| Sweeping the claims | 17 | 17 |

With real uploads, one run on the same machine, before the scores were arrays:

| | 0.4.0, by the study | Format 5 |
|---|---|---|
| First receipt after killing everything | 89 and 117 s | 13.1 s |
| Seal to published | 6.9 to 10.5 s | 2.7 s |
| etcd's file, and its memory | 170 and 800 MB | 76 and 380 MB |
| A bookkeeper's memory | 400 MB | 229 MB |
| Sweeping old claims, which is paced | 111 s | 85 s |

## What went wrong

- The audit searches every disk for a private update's digest, as hex. Digests are now stored as bytes, so that search would have passed whatever was stored. It now looks for
  both. A change of format can blind a test without failing it.
- A column of whole numbers refused the float weights of the learning study, which JSON had taken without a word.

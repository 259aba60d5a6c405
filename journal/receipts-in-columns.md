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

A commit was a JSON list of receipts, about 660 bytes each. Compressing it would have saved the bytes and none of the time, which went into making and walking
objects. In columns a receipt takes 166 bytes, a bookkeeper holds the columns as they came, and the rules are NumPy over them. Only an answer to one phone makes a `Receipt`.

Each phone's scores were sealed apart, which at the close meant 200,000 calls of AES-GCM on 20 bytes. They are now sealed together for each commit, by maker. That also
stores less: a report no longer lies beside its phone's name.

The plan was to do each pass as commits are read, so that nothing is left after the seal. I did not. A commit that is read may belong to an incarnation that is later
fenced, the leader may change, and each running sum would need a way to be rebuilt. Once the passes were arrays they came to about 2 s in all, which is inside the goal.
At a million phones they would not be, and that is when to move them.

Catching up waited for a poll after every 256 commits. It now reads on at once.

## Figures

Medians and ranges of three runs, in turns with 0.4.0, on 16 of 32 cores of an AMD EPYC whose other half ran another benchmark. Each run sent 200,000
real uploads of a tiny model to four aggregators and three nodes, from 900 phones at a time.

| | 0.4.0 | Format 5 |
|---|---|---|
| First receipt after killing everything, s | 58 (54 to 63) | 15.0 (14.6 to 16.2) |
| The close, s | 5.5 (5.5 to 6.3) | 2.6 (2.3 to 2.7) |
| etcd's file, and its memory, MB | 170 and 702 | 76 and 406 |
| etcd, core-s | 85 (79 to 88) | 56 (56 to 59) |
| Aggregators, core-s | 441 (421 to 447) | 414 (412 to 427) |
| A bookkeeper's memory, MB | 414 | 252 |
| The archive | 110 MB in 401 files | 31 MB in 101 |
| The largest maker's receipts, s | 4.2 | 3.3 |
| **Sending them all, s** | 141 (136 to 145) | **282 (279 to 285)**: see below |

What each half gains alone, by `python -m benchmarks.large_book 200000` and its two switches, in the same runs:

| Medians | Both | Receipts as JSON | Claims without buckets |
|---|---|---|---|
| Bytes of a commit, for each receipt | 166 | 662 | 166 |
| Every storage node ready again, s | 20.1 | 24.0 | 44.1 |
| A bookkeeper catches up, s | 1.7 | 3.7 | 1.6 |
| The rules, s | 0.8 | 0.8 | 0.7 |
| The archive, its hashes, the scores and the learning state, s | 1.5 | 2.3 | 1.5 |
| Of which the scores | 0.2 | 1.1 | 0.2 |
| Sweeping the claims flat out, s | 16 | 17 | 30 |

The JSON column understates the old cost, since its receipts become columns as they are read. A private round's rules took 0.15 s and its turns 0.34 s, in one run on a loaded machine.

## What went wrong

- **Smaller receipts halved the intake.** A commit does not wait for its interval once its list nears the ledger's limit. With JSON that came at about 400 updates, which nobody had
  chosen, and it was what kept a crowd's receipts quick. In columns it came at about 1,300, so the median wait rose from 0.8 to 2.1 s. My one earlier run had shown the same 280 s, and I put it down to a loaded machine.
  The 400 is now a rule of its own. With 50,000 uploads, side by side on a loaded machine, once: 48 s and a median wait of 0.9 s with it, 68 and 1.8 without.
- The audit searches every disk for a private update's digest, as hex. Digests are now stored as bytes, so that search would have passed whatever was stored. It now looks for
  both, and a second reader found that my first mend still missed a digest with a salt behind it. A change of format can blind a test without failing it.
- A column of whole numbers refused the float weights of the learning study, which JSON had taken without a word.

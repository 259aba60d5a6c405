# Committing early on a slow link

*Early commits have gone: see [longer commits first](longer-commits-first.md).*

**Problem.** At the pace of 50,000 phones the receipt's p99 was 3.5 to 11 s against a target of 3. Each aggregator wrote down the steps of every update, on
[separate machines](../benchmarks/scaling.md) with TLS, 1,500-byte packets and 15 storage nodes.

| 16 aggregators at 102 updates a second, s | p50 | p99 |
|---|---|---|
| Being heard in a batch | at most 0.2 | |
| Waiting for the next commit, with the claim and the fold | 0.7 | 1.6 |
| Storing the commit's pieces | 1.0 | 2.5 |
| The commit's transaction | 0.02 | 0.04 |
| From the last byte to the receipt | 2.1 | 4.7 |

The ledger is nothing, even across three sites, where a transaction took 0.08 and 0.15 s. A phone waits for the interval of 1.5 s, and then for a commit that holds all of that interval's bytes.
On loopback that commit is short. On a link that is two thirds full it takes two thirds of another interval.

The same traces showed commits that alternated between 60 MB and 4 MB. Admission then limited the uploads that were *open*, so none was let in during a commit. It now limits their rate.

## Tries

Each row is one round of 7,000 to 9,000 phones. Machines differ by a factor of two, so compare only rows of one group.

| | Updates a second | Wait p50, p99, s |
|---|---|---|
| *16 aggregators of three cores, whose links are nearly full* | | |
| Every 1.5 s | 102 | 2.1, 4.7 |
| Every 0.6 s | 110 | 2.0, 6.0 |
| Early by size, with admission unaware of it | **58** | 0.8, 1.9 |
| *32 aggregators, and storage nodes of two cores, three of which could not keep up* | | |
| Every 1.5 s | 106 | 1.9, 6.0 |
| Early by size | 112 | 1.7, 7.2 |
| *32 aggregators, and storage nodes of three cores* | | |
| **Early by size** | 105 | 0.9, 2.5 |

We first shortened the interval by the last commit's time, on 16 aggregators of two cores. It changed next to nothing, because on a full link commits already follow each other without a pause.
**No interval helps there.** Only fewer phones or fewer bytes do. Where there is room, the wait falls by about a second: before the rule has its first 200 MB to go by, the last row's waits were 1.4 and 2.6 s at
86 a second, and afterwards 0.7 and 1.8 s at 88 to 96.

Full rounds of 50,000 then had a p99 of 2.1 s on 32 aggregators, and 4.0 s on 16.

## The rule

In a paced round, once the waiting updates would take a fifth of `commit_interval_s` to store at this aggregator's recent rate, they wait only a quarter of it.

- By size, and not by a shorter setting, so that quick storage pays nothing. A shorter interval means more transactions, and the ledger is a large part of a small cluster's cost.
  In the simulation a quick link makes the same 43 commits with the rule and without. A half-full one makes 131, and its p99 falls from 2.5 to 0.9 s.
- Not flat out, where large commits are what lets sums replace logs.
- Admission works out its rate from the updates of a commit and the time that it covers. It took that to be the interval, and so let in little over half the phones. It is now told the real spacing.

# A record of requests under faults, after the first fixes since 0.6.0

A model that wrote none of the code tested each fix as it landed, from `0d216249` to `ac90c90b`. It recorded what clients sent and got back while servers failed, tried other instances of each bug, and read every change to a fault test.
No run broke one of the five promises. Seven other faults were found. Five have been fixed, and one was an error in the manual.

Everything ran as real processes on loopback, on four to six cores that other tests shared. So no figure here is a measure of speed.

## What was checked

| Promise | Where it is made | Judged by |
|---|---|---|
| An acknowledged update is in one round's total, once. A retry gets the same receipt, and no answer contradicts another. | [Guarantees](../docs/guarantees.md#the-promises) | The storms |
| Versions are immutable and only rise. No number is used again after a rescue or a restore. | The same | The storms |
| A layer changes only with Q phones, and no round is half applied. A stale upload is refused with a reason. | The same | The storms |
| Versions and receipts outlast any minority of dead, empty, old or damaged disks. | The same | The storms, and the starts of the ledger |
| An upload that had arrived before a close is counted. Every wait ends, and `status` names it. | [Guarantees](../docs/guarantees.md#what-a-close-waits-for) | The storms, and scripts |
| Only a bucket that is too small, or has a hostile phone, is dropped. A spoiled maker then loses only a part. | [Masks](../docs/masks.md#dropped-buckets) | The storms |
| No loss gives budget back, or lowers Q or masks. Copies and exports carry declared spending. | [Privacy](../docs/privacy.md), [the runbook](../docs/runbook.md) | The storms, and scripts |
| Nothing that a private phone visibly does depends on its text. | [Privacy](../docs/privacy.md) | A script |
| An upgrade keeps the open round, and apps of 0.6.0 go on. One new program cannot start an upgrade. | [The changelog](../CHANGELOG.md) | The storms, and scripts |
| A name keeps its tokenizer. Pruning leaves whole backups. | [Models](../docs/models.md), [operations](../docs/operations.md#backups) | Scripts |

## The storms

Each is [`core_storm.py`](experiments/masked_storm/core_storm.py): TLS, nine key holders, and a plain, a private and a masked model at once. Each fault waited up to 8 s for a close, so as to begin in it.
We added floods of all three models (*peak*), faults of one to two minutes (*long*), phones that send garbage under a right checksum (*hostile*), and an upgrade of every server in mid-run, under apps that stay at 0.6.0. Those additions are not in the repository.

| Seed | Commit | Kind | Receipts | Rounds | Faults | Over a minute |
|---|---|---|---|---|---|---|
| 7101 | `0d216249` | Peak | 3,567 | 82 | 28 | 0 |
| 7102 | `bd5cfcca` | Peak, four aggregators | 3,595 | 78 | 26 | 1 |
| 7103 | A draft of the split makers | Hostile | 3,713 | 54 | 30 | 0 |
| 7104 | 0.6.0 to `c160d81a` | Upgrade, with five holders left old | 2,625 | 64 | 25 | 0 |
| 7105 | `96938a22` | Long, five nodes, a rescue and a restore | 3,614 | 106 | 15 | 8 |
| 7106 | 0.6.0 to `dff70f71` | Upgrade, hostile | 3,363 | 51 | 24 | 0 |
| 7107 | `25089237` | Peak, five aggregators, layers 16 times as large | 2,465 | 66 | 25 | 1 |
| 7108 | 0.6.0 to `7d8cad85` | Upgrade, hostile, with one holder left old | 2,983 | 64 | 26 | 3 |
| 7109 | `56767f3d` | Long, hostile, a rescue | 3,850 | 70 | 16 | 7 |
| 7110 | `b757794e` | Peak, four nodes | 3,880 | 82 | 31 | 1 |
| 7111 | 0.6.0 to `ac90c90b` | Upgrade, long, hostile, and then a restore | 6,483 | 98 | 16 | 9 |
| **All** | | | **40,138** | **815** | **262** | **30** |

In all but 7101 and 7107 the private model had masks too. Ten smaller storms stopped and started the ledger with logs cut short and old or empty disks (two), did so beside a cut link (six), or rescued it (two). They had 2,841 receipts, 144 faults and no violation.

Two checkers judged the eleven, and neither uses the product's code. The first holds a record against the five promises, and recomputed 1,130 totals. It caught each of eleven faults that were planted in the records of 7101 and 7105.
The second is [`core_check.py`](experiments/masked_storm/core_check.py), which also judges steps, scores and waits. It was stopped after six minutes on 7107.

| Flags | What they were |
|---|---|
| One "privacy went back", in 7105 | The first checker was wrong. A restore's own version comes before `resume`, and the version that `resume` published was above every earlier one. The rule now demands that, and still catches its planted fault. |
| 35 refusals as `overloaded` beside a flood | The rule is for a quiet model, and at the peak all three are flooded. |
| 31 readings of scores that left out under ten reports | All came before [the fix](bugs/a-masked-comparison-left-scores-out.md). |
| 7 gaps between versions | Each overlapped a rescue, a restore or the loss of every node. One also had a comparison's minute, which `status` named. |
| 8 uploads refused though they began before a close | The harness lagged by up to 2 s. We then recorded when each body really left, and that cleared seven. **The one in 7105 came before that, so it is likely and not proven.** |
| 4 uploads that took over 6 s | They were in the first minute of 7108, on servers of 0.6.0, and were not traced. |
| Buckets dropped as `too_long` | Each had a hostile phone, by the phones' own record. |

**Splitting works on real servers.** Without it, in 7106, all 18 spoiled layers lost the maker's whole part. With it, in 7103, 3 of 16 did. These rounds are too small for more than a few buckets.

## Finds

Each showed in the one run of its script or storm.

| Find | Control | Outcome |
|---|---|---|
| One new aggregator raised the ledger's format beside nodes of 0.6.0, if the old aggregators were stopped. | With those running, it refused. | Fixed, and tried again |
| The new `init` wrote a round of format 7 into a running cluster of 0.6.0. Every node turned unready, and `status` failed. | None | Fixed, and tried again |
| With one holder dead and three told to stop, a model with an empty round kept a busy one from inviting. | With one model, rounds went on. | Fixed, and tried again. See below. |
| After each storage disk was replaced in turn, an export of a lost model carried ε = 1.51 of a declared 6. | With no disk replaced, it carried 6. | Fixed, and tried again |
| Tokenizers that differed in their end-of-text token, or in an added token's `lstrip`, had one hash. | The other 29 pairs were judged right. | Fixed, and tried again |
| A `backup --keep 2` that failed on a full disk left one backup of two, though the manual said that it keeps them. | None | The manual now says what it does. All 37 checks of the folder passed. |
| A `revert` to a version from before a split forgets the split, so the maker loses one more whole round. | The rounds before it lost only a part. | Reported |

The fix for the holders leaves two costs. A private model pays for the empty round that ends, which was ε = 1.51 of 8 for a first round. A *paused* model with receipts still holds the holders, and the busy model's `status` does not name it.

## What held

- A round with a late comparison counted its slow phone, closed, and said why it waited, while its leader or every aggregator was killed every 9 s. An aggregator that crashed every 4 s held up no close.
- A first model with no whole version kept its masks, Q and declared spending, also through a second rescue, and through a backup and a restore.
- Eighteen odd texts gave private, masked uploads of one length. They included a 40 GB sparse file, 20,000 files and 150,000 unknown words. The turns took 1 to 17 s, which is [the known limit](a-kit-can-signal-by-time.md).
- The phone library of 0.6.0 passed today's 32 tests of turns, masks, noise and models.

## Second readings

| Change | Verdict | Planted fault |
|---|---|---|
| The slow aggregator's writes are slow by the byte | As strict | Sparing no slow member, in two ways, failed it on three seeds of three. |
| Chaos times its pace only while holders are well | The same limit, on what it promises | Asking for 9 rounds in place of 12 failed its test. |
| The chaos checker allows several draws and hostile phones | As strict | It caught a dropped honest bucket, two kinds of fork, and a draw in two buckets. Calling every phone hostile made it raise an error. |
| Both checkers demand averages in private rounds | Stricter | None |
| A rescue's search returns in place of raising | **It left the refusal of an only model untested.** A test was added. | None |
| The aggregator that must be remembered is killed, not stopped | **Weaker, [on purpose](aggregators-that-leave.md)** | None |
| A private period's rebound is judged on the shipped weights | **Another claim.** The training weights still rebound, under their own looser test. | None |
| `--yes`, moved functions, real names for logs, the tensors' hash, `Traffic`, and the seeds that find planted bugs | As strict, by reading | None |

## What was not run

- The fix for honest makers that were named. It needs hundreds of real rounds of 2,500 phones, so we only read it.
- The kept keys' fourteen days, verdicts across layouts, the idle round, `counted_in`, `keys replace-all`, `install`, the chart and the operators' page. We read their changes, and wrote no test of our own.
- Today's phone library and Java, wrong clocks, real power cuts, separate machines, and layers of the customer's size.

## After the last fixes

| Seed | Commit | Kind | Receipts | Faults | Over a minute | Violations |
|---|---|---|---|---|---|---|
| 7112 | `85a822aa` | As above | 4,083 | 22 | 3 | 0 |
| 7121 | `ce98a6f6` | Peak, hostile, masks and a budget | 5,735 | 22 | 2 | 0 |
| 7122 | `ce98a6f6` | Long, five nodes, a rescue, rounds hurried at random | 4,603 | 10 | 5 | 0 |
| 7316 | `ce98a6f6` | Starts of four nodes beside a cut link | 388 | 19 | 0 | 0 |
| 7123 | `99b3848d` | Masks and a budget, rounds hurried at random | 1,523 | 14 | 0 | 0 |

These found two more faults. [Late phones' scores can be left out of a masked comparison](bugs/late-phones-scores-are-left-out-of-a-masked-comparison.md), which is open.
And a hurried masked round dropped an upload that was in flight, in three aimed tries of three, though 43 rounds that were hurried at random had dropped nothing. [It now opens again](bugs/ending-a-round-dropped-updates-unasked.md), in two tries of two.
`end-round` then waits in silence, and by reading says after two minutes that the round "is marked as ended". That is open.

One more test became less strict: the expected failure for receipts that wait when storage first turns slow may now pass, since any change reshuffles the seed that shows it.

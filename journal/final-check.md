# The last check of 0.5.0

**The problem.** In 0.4.0, 161 bugs hid behind a green suite, most of them where two features met. 0.5.0 adds masks, several models, sealed files and a second client.
So a model that wrote none of the code listed what the design and the manual promise, recorded what clients sent and got back while real servers failed, and held the record against the list.

**The result.** It found three bugs, all in what follows a restore or a rescue. All are fixed. Within the limit of a minority, no run lost a receipt, counted one twice or published a wrong total.

## The promises

| Promise | How the record was held against it |
|---|---|
| An acknowledged update is in one total, once | Each receipt must be in its maker's list. Plain totals are recomputed to the bit. A masked step is compared with each phone's own update. |
| Versions are immutable, and never go back | One manifest for each number, through restores and rescues too. No `latest`, invitation or release is below an earlier one. |
| A layer changes only with Q phones | Its receipts, less those of dropped buckets, against its bytes before and after. |
| A stale upload is refused, and no answer contradicts another | Bodies are looked up again after their round. |
| A minority of storage nodes may be lost | The same checks, once disks are gone and every aggregator has been killed, so that memory hides no loss. |
| Key holders may be down, restarted or emptied | In the native phones' rounds, and those with a budget, no bucket may be dropped but for its size. |
| A budget only goes down, and each applied round is paid for | The account in the manifests, by the model's name. The noise's variance is estimated from published weights. |
| A maker that holds gets only what it approved | Its channel and its phones' release, after restores, rescues and a name's reuse. |
| Receipts stay provable | Their signatures under today's keyring, after new keys and a model's deletion. |
| The plain port gives nothing away | A relay in front of it hears no file's name and no token. |
| A native phone's turn goes on, and counts once | Phones keep their folders and are killed at random. Some sleep in mid-turn through all that follows, and none may be stuck at the end. |
| A fault costs only time | After each one, every server is ready and every model gives a receipt. |

## The method

Servers ran as real processes on five cores, most of them in a network namespace each. They were killed, frozen, cut off, and given empty or old disks, often during a close.
Four of the drivers came from earlier testers. These five were new, and none of the nine is in this repository:

- **Everything at once.** A cluster from `layerfold certs`, with TLS, key holders, sealed files and up to eight models. Python clients train plain and masked ones. Native phones train a plain, a masked, a private and a masked private one.
  Between faults the operator reverts, adopts, deletes, replaces keys and nodes, restores and rescues.
- **Sums.** Files are deleted, damaged, or taken away and put back under running nodes, one minority after another in one round. The close must replay them with a minority down.
- **Recoveries.** Random histories of models, holds, keys, lost files, rescues and restores of older backups too. Commands are killed and run again.
- **A large round.** 26,000 phones, so that its lists are begun before the seal, and a fault in its close.
- **`layerfold install`.** A rolling restart, a leak, a lost host and a new program, with a round open. That used the tests' stand-ins for ssh, apt, pip and systemd. Apart from it, the real pip installed the bundle, and those servers passed a short run of the first driver.

## The numbers

| Runs | Receipts | Faults | Outcome |
|---|---|---|---|
| 23 while the code still changed | 73,723 | 473 | All held |
| The whole set, on `e308f8b6` | 30,560 | 73 | All held |
| The whole set, on `808165f4` | 32,038 | 105 | All held |

The whole set is every driver but that of `install`, with fresh seeds, in seven minutes. Most drivers count a fault for each node that it hits.
Four large rounds gave 104,809 of those receipts and met only 8 of the faults, so the load under most faults was a few phones a second. The counts include receipts that a restore, a rescue or a deletion then rightly dropped.

The first row has 5,930 receipts of native phones, 2,827 kills of such phones, 1,459 spoiled files of sums, and over 50 restores and rescues.

## What it found

| Bug | Fate |
|---|---|
| Restoring an older backup dropped a hold that the newest backup knew, if the model was newer, deleted or a namesake. That maker's phones got a release that it never approved. | [Fixed](bugs/a-restore-forgot-the-models-that-it-left-out.md) |
| The same restore gave a budget back. A model that it left out had spent ε = 4.00, and began again at 1.89. | [Fixed](bugs/a-restore-forgot-the-models-that-it-left-out.md) |
| After a rescue, a maker had to repeat a lost hold before the next release, but could not until `resume`, and the steps put the release first. | The runbook and the commands now advise `resume` first. Nothing enforces that order. |

All three came from reading the code beside the manual, and were then reproduced. The random runs found none.

## Wrong guesses

We expected a storage node's new index of sums to go wrong when files changed under it. We expected a native phone to stay stuck after sleeping through a new authority and a rescue.
And we expected an idle model to fail `/readyz` beside a broken first model. None did.

Nine more runs failed by the drivers' own mistakes, and a rehearsal of the whole set held but crashed as it added up:

- Two passed `end-round` an option that it lacks, three asked for a wrong route, and two set up the hosts for `install` wrongly.
- One expected a round to outlast a rescue from a disk that was older than the round.
- One gave `resume` the highest version that aggregators had logged, as the runbook says. An earlier restore had given an idle model a higher number, which no aggregator logs as published. `resume` refused, and named that number.

To see that the record can show a loss, the driver of sums once spoiled every node's files. It failed, as it should. But three short runs of recoveries on the code before the fixes met neither bug of the restore, so that driver's silence proves little.

## What it did not check

- A kill drops no unsynced write, and no clock was wrong. [The audit](../tests/audit/PROMISES.md) has met those only [on separate machines](fault-runs-of-0.3.0.md#on-separate-machines), in release 0.3.0.
- That masks hide an update, the (ε, δ) bound itself, and that storage nodes cannot open sums. A record of clients cannot show them. The check of the noise would miss a small shortfall.
- Native phones' masked and private rounds were checked by their counts, and not their values. Of their plain totals, about half were recomputed, since the driver did not catch every body.
- An app's `max_epsilon`, full disks, and that a flooded model delays no other.

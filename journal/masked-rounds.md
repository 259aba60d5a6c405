# Masked rounds through a cluster

[The formats and the key holder](masks.md) existed, and so did [a place for a third kind of round](schemes.md). This entry is about what lay between them: where terms, envelopes and votes are kept, and when a round may give up.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where are the terms? | In the ledger, about 30 kB. A view that names them is not shown until they are read, and phones get them from memory. | A blob of the coming version. Nodes renew only what the ledger names as sums, so two minorities lost in turn could take it, and every receipt with it. |
| Where are a layer's scales? | A file beside its weights, made by its reducer. The next are worked out from these. | Row and column energies in the learning state: about 1 MB more of JSON a version, and every look at a close's results would read them. |
| Where are envelopes? | One more blob in each commit, until the publish. | In the logs, which go as soon as their sums are stored. |
| How does a reducer get the plan? | Every aggregator keeps books during a masked close, and works it out. | A blob from the leader, which needs its own durability. The price is that each aggregator reads every commit, once a round. I did not measure that beyond a few aggregators. |
| How are hundreds of cells listed? | A part holds a sixteenth as many cells as came before it, so 3,000 take under 100 names. | A part for each cell outgrows a transaction. One part for a layer stores every full cell again each time. |
| When may a round close? | Q counts only makers with ten phones on the layer. | Counting all. I built that first, and a small fleet would have published round after round that changed nothing. |
| What does `total_hash` cover? | The sum of the applied codes. Whoever has the bodies can check it, with no key and no plan. | The opened floats, which nobody else could work out. |

## `end-round` does not give up on silence

Operators also end rounds merely to hurry them. If that let a close drop what it could not open in ten seconds, a short outage of three holders would cost every acknowledged update.
So keys are given up only when the round is ended and every holder that still has a seat has answered. Removing a seat is the operator's word that it is lost, as `declare-lost` is for a disk. A `revert` opens nothing, so it never waits.

## Checking it

An update that is folded twice makes its bucket garbage, and garbage is dropped as a hostile phone's. **So a counting bug would look like correct behaviour.** `layerfold chaos --masked` therefore keeps each phone's keys, and has each holder note every share before it answers.
The checker works out each bucket's key, its sum of codes and its fate, and refuses a `too_long` that the phones' own secrets do not bear out. A planted double fold and a planted second plan are both caught.

Makers' credits are never served, so it can check a step only as a blend of the buckets' means, and only under the `mean` optimiser.

Seeds 0 to 19 passed, at 60 s each: 9,545 receipts, 264 versions and 213 faults. Of those, 93 struck holders, and 25 wiped four of nine in the middle of a close. Two runs at a time shared four busy cores, so rounds were few, and the longest time without a receipt was 28 s.
The first run of all failed on the checker's rule that an unended round has a layer at Q. A bucket's fate shows only after the seal, so under masks that rule now counts makers with enough phones.

Later the checker's rule [became strict](masked-quorum.md), holders got new identities, and each run came to end with a rescue and a restore, both in the middle of a close and while the operator asks for second plans. Seeds 0 to 19 ran again, on three busy cores:
15,386 receipts, 368 versions, 266 faults and no violation. There were 19 rescues, 19 restores, 27 new identities, and 18 closes with four holders wiped.
**Seed 16 failed.** `minority_keeps_restarting` wants 12 rounds in 45 s, and got 11. They came steadily, every 3 to 5 s, from 19 servers that shared those cores. Its record has no violation, and I left the limit alone.

## What it costs

`layerfold bench --paced --tls --lean --processes 2`, with and without `--masked`: 5,000 phones, with an aggregator killed. Servers and phones shared four cores of an AMD EPYC whose load average was over 30.

| | In turn: plain | Masked | Both at once, beside other work: plain | Masked |
|---|---|---|---|---|
| Server core-seconds | 199 | **306, or 1.54 times** | 242 | 399, or 1.65 times |
| Of those: storage nodes | 26 | 59 | 29 | 71 |
| Aggregators' hashing, sealing, coding and closing | 39 | 83 | 44 | 85 |
| Holders | | 18 | | 22 |
| An upload, MB | 4.2 | 7.6 | 4.2 | 7.5 |
| Receipts' p99, s | 1.8 | **2.9** | 9.6 | 11.8 |
| The close, s | 3.0 | 6.7 | 4.2 | 6.6 |
| The round, s | 436 | 468 | 490 | 646 |
| An aggregator's memory, GB | 1.4 | 2.8 | 1.6 | 3.3 |
| A storage node's disk, GB | 1.7 | 2.7 | 1.8 | 3.3 |

The aims were 1.6 times, a p99 of 2.5 s and a close 4 s longer. The p99 missed, and so did the crowded pair's cost. To spare the disk, the first masked column had `LOG_OVER_SUMS` at 5 and not 8, which stores more.
Both are first rounds, so phones fetched the terms and no scales, and they sent no scores.

Seven tenths of the extra cost is storing and the work around it. Masked sums do not shrink, and there are nine a layer, so a commit always holds its bodies: 38 GB a round. The holders are a sixth. [Later figures](masked-cost.md) are from a quiet machine.

## What went wrong on the way

- **With `learning.weights = "examples"`, a first round dropped every bucket as too faint.** Its step suited phones of 4,096 examples, and they had one. Masked rounds now bound a phone's weight at four usual ones under every rule.
- **Phones that cannot mask went through the lottery** and were turned away after it, so in a mixed fleet they would have won most of a round's places for nothing. They are now sent away first. I reasoned that, and did not measure it.
- **A model testing the manual found a stall in it.** Its way out takes seats away and gives them back, and by then the next round had terms that every app refused. An empty round with outdated terms now ends by itself. Drawing them again would have changed a final verdict on a body within one round.
  It also closed a round on one heavy phone and eleven light ones, whose receipts already showed that no holder would open them. Q now leaves such a maker out. [That was not enough](masked-quorum.md).
- **The benchmark's phones reuse four masked payloads and their negatives.** One bucket in 400 then had a key too long for 64 independent phones, and was dropped. The pool now has small keys, which costs the servers the same.

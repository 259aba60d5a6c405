# Simulating the commit path

## The problem

The promises break, if they break, when a write lands seconds after its sender gave up on it, between two other events.
Real processes almost never produce that order, and cannot repeat it. We wanted the real `Aggregator`, unchanged, under a
scheduler that a seed controls.

## How it works

`tests/simulation/` has an event loop in virtual time. Every callback belongs to a process, so a pause holds that
process's callbacks and a crash holds them for good. We did not model a crash by cancelling tasks: cancellation runs
`finally` blocks, and a dead machine runs nothing. A thread's work happens at a random moment before its result.

The ledger and the disks are dictionaries. They are as mean as their interfaces allow: a blob goes to a bare majority, and is
copied further only by a wiped node's refill. Copying versions to every node, as real nodes do, would hide a missing copy.
The nodes sweep by the product's own rule.

The history checks every ledger write and every answer as it happens, and a naive twin recomputes each total, and each
version of the `mean` optimiser, from what phones sent. After the faults stop, rounds are *paused* until every phone has
its answer. Otherwise a phone that an orphan claim blocks would get "stale" in the end, and pass.

Random runs (`storm.py`) and forced interleavings (`test_races.py`) share all of this.

## Can it fail?

We removed one comparison at a time from one kind of transaction (`--ignore-guard`), and ran seeds 0 to 149 and the forced tests.

| Transaction | Comparison removed | First failing seed | What went wrong | Forced test fails |
|---|---|---|---|---|
| claim | the claim's key | 0 | a phone committed twice | yes |
| claim | round | none | | yes |
| claim | not fenced | none | | no |
| commit | round | 1 | a commit after the seal | yes |
| commit | storage epoch | 1 | a sum below a majority | yes |
| commit | sequence | 6 | a late copy pointed at deleted sums | yes |
| commit | not fenced | 86 | a late commit pointed at swept sums | yes |
| close | round | 5 | closed twice | yes |
| close | settings | 13 | closed while paused | yes |
| seal | round | 1 | sealed twice | yes |
| reduce | round | 5 | a wrong total was published | yes |
| reduce | storage epoch | none | | yes |
| reduce | the result's key | none | | no |
| publish | round | 5 | published twice | yes |
| publish | storage epoch | 6 | weights below a majority | yes |
| publish | settings | 3 | a round opened with old settings | added afterwards |
| prune | release | none: random runs make no releases | | yes |

By our reasoning, the two that nothing catches are not needed for safety. A fenced server's late claim passes on like any of its others. A
result that overwrites another holds a layer's weights and state together, and one of an old epoch is redone. The epoch on
`reduce` is spare in the same way, since the result records its own; its test fails only because it expects that write to be turned down.

## What did not work

- **Independent random faults missed the epoch on `publish`** in 150 seeds. It takes a wipe and a whole refill between one
  blob write and one transaction. So the run now also ambushes: it holds a chosen write in the network and strikes meanwhile.
- **More faults gave less.** With up to 20% of calls failing in each way, a seed published about one version during its
  faults, and the close was hardly exercised. Milder rates and half as long again gave about 3.5.
- **Random runs found no bug in the aggregator.** Their faults all heal, and its stalls needed a fault that does not.

## What it found

All came from reading the code for a suspicion and then forcing it. None broke a promise; most stopped the rounds.

| Bug | Now |
|---|---|
| A leader that reached the ledger but no majority of blob servers gave up, waited a second "to let another lead", joined again and took the lead back, for ever. Only its joining freed the lead, so the wait came too early. | It joins at once, and leaves the lead alone for three polls. |
| A leader whose reads failed went on beating, and so was never fenced. | It falls silent after `give_up_s`. |
| The last round's "flushed" beat suppressed this round's, so a quick round waited for the next regular beat. | The round is compared too. |
| With every maker at its cap and no layer at Q, a round could take no more phones, and its settings were fixed. | The cap is lifted in that case. |
| A restarted aggregator forgot its own invitations: 124 had gone out when the schedule said 94. | Counts are shared by process. |

The lead still passes by chance, not by health. With three of four aggregators unable to write blobs, a round took 16 to 94 s
over 12 seeds, because each of them may lead for `give_up_s`.

## The long run

`python -m tests.simulation.storm 1000 3000 --processes 4` at commit f5d254a took 401 s on a heavily loaded AMD EPYC, and no
seed failed. It had 97,153 acknowledged phones, 88,786 commits, 16,358 versions, 45,314 writes that were reported failed and arrived later, 9,039 crashes
and 12,654 fences. We had hoped for thousands of runs in seconds. A seed takes about half a second, so the test suite runs 30.

Claims were then batched and makers' seats added, so half of the seeds got a cap. Seeds 10000 to 10999 passed on that code, with
26,351 acknowledged phones and 5,439 versions. In 150 seeds of `test_seats.py` a maker got exactly its share every time.
The table of removed comparisons is from before that change.

## What it leaves out

HTTP, etcd itself, the storage nodes' start-up rule, changes of membership, two threads running at the same instant, and
the storage clients' own time-outs. Those are for the tests on real processes and `layerfold chaos`.

## Fuzzing the parsers

Half of the mutants are edits of bytes, and half are edits of the JSON tree, which reach past the syntax check. Tokens are
also signed *after* the edit, as a careless maker would. From 180,000 update bodies and 60,000 of each other input
(`LAYERFOLD_FUZZ_CASES=60000 pytest tests/aggregator/test_parsers.py`), nothing but a `Refusal` came out.

We first demanded that the safetensors library accept whatever we do. It does not: it parses unknown fields and the losers
among repeated keys, which we skip, so a 400-digit number there fails only in the library. No stored value depends on
those parts. For such a body the test compares with the library's reading of the header without them.

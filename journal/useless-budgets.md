# Refusing a budget that cannot teach

## The problem

A trial set ε = 8 with a `goal` of 12. Ten rounds spent the rest of a lifetime's budget and moved the loss from 4.035 to 4.034. With the default `turns`, its 36 phones also ran out after three rounds.
A budget never comes back, so saying so afterwards is too late.

## The cohort

The noise is fixed by the budget, and the signal grows with the cohort. Their ratio is the cohort over the noise's deviation, measured in updates. The stand-in, from a loss of 5.130, over a period of 100 rounds at ε = 8, where that deviation is 3.07:

```sh
python benchmarks/real_text.py --only private --json --set rounds=100 --set phones=50 --set cohort=500
```

| Cohort | Phones a deviation | Gain in loss | Of the gain at 5,000 |
|---|---|---|---|
| 12 | 4 | 0.002 | 0.4% |
| 50 | 16 | 0.005 | 0.9% |
| 150 | 49 | 0.017 | 3% |
| 500 | 163 | 0.108 | 18% |
| 5,000 | 1,629 | 0.591 | |

Each is one run. At most 50 phones were drawn, and they stood for the cohort. The first guess for the limit was 20, which the third row showed to be too kind. It is 100.
The rule ignores the model's size and the period's length, so it catches only the hopeless: 500 phones pass, and keep under a fifth.

## The fleet

A phone counts once in `gap` rounds, so a fleet fills at most `fleet / gap` places a round. Admission's own estimate of the fleet was rejected as the source: it is 0 at `init`, and takes a day to settle on 2 million phones.
So the operator states `fleet`. The same number shows a δ that is too large.

## The phones counted

Up to release 0.4.0 the rule judged only the settings. [A round of 24 phones then cost ε = 1.31](bugs/a-thin-round-spent-the-budget.md), under a `goal` of 5,000. The same least number now applies to the round itself.

| Way in which noise alone was paid for | Now |
|---|---|
| The deadline, or a `goal` that an earlier release or period allowed | The round stays open and invites twice what it lacks. Makers' caps are lifted, as they are with no layer at Q. |
| `end-round` on a thin or empty round | The round is *withheld*: no total, no score, and the account, the turns and the last noise stay as they were. The next round takes its place in the period. |
| `revert` | Withheld, if the revert came before the seal. |
| One thin layer in a full round | Q is at least half of that layer's part of the least round. |
| A fleet smaller than `fleet` says | Rounds run while they find enough rested phones, and then wait. |
| A round that 0.4.0 opened | It is [spared the rule](bugs/upgraded-private-round-stays-open.md), and paid for. |

**Why a withheld round is free.** The proof's transcript is the releases. Whether a round is withheld depends on who took part with which layers, which is public, and on the operator. So the rounds that do release form a period by themselves, with turns still `gap` apart.
Nothing here reads a value, or how many phones had a score: a close that waited for those would tell of them.

**Why the seal records the threshold.** Reducers store noised weights before anything is published, so they and the publisher must agree. A cluster can become public, and a revert can arrive, at any moment.
Recording the verdict was rejected: a new leader may seal on old counts, and would throw a full round away.

**Why half.** With the whole part, a round that just passes has half of its layers under Q by luck, and a layer that skips a round loses the cancellation of its noise. At 521 phones of one layer each, half is 6.5 standard deviations under the mean. We did not measure learning at that size.

**Rejected: refusing `end-round`.** Settings are fixed for a round, so it is the only way out of a plan that the fleet cannot fill.

**A wrong guess.** We first kept the old period through a withheld round under another budget. A restore that counts lost rounds assumes that every change begins a period, and could then have paid too little. It now also tries the open round as withheld, and takes the dearer case.

**A second wrong guess: that a thin round should never move the period.** Turns are counted in the period's rounds. A model testing the rule gave 120 phones a goal of 60 and a gap of three, which the guard accepts: after two rounds all were resting, for good.
The manual's own plan would meet that unless nearly every phone came. So once `fleet` less the resting phones is under the least round, a thin round ends at its deadline and is accounted as an empty one. That is allowed only while some phone rests, and after a third of the period's first gap, before which `fleet` must be too low. `status` advises on `fleet` only then.
We first forbade it in the first third of every gap, where an idle round costs most, since the account there begins the worst phone's next turn. The same model showed that this stops a period for good: its first round had 34 phones where 33 were needed, five of them left, and all others were resting when the second gap began.
Waiting saved nothing, since the next round to move the period pays the same. Nor can idling run away: it frees the resting phones, so it ends within a gap.
Jumping straight to the next turn was rejected, because a restore counts one round of the period for each lost version. So was any rule that ignores `fleet`, since an outage would then use the period up. If fewer phones come than `fleet` says, the round waits, and `status` gives the number to set.

**Under faults.** Chaos runs and the audit declare their phones simulated, so they never meet this rule. 108 simulated storms with a least round of six, and an operator who ends and reverts rounds, released no thin round and paid for none.

**Not covered.** Phones that send zeros count, since noticing them would leak. The scores' share is paid with each turn, even where no maker has enough phones for a figure.

## Trials

On loopback these are warnings, because tests and first trials run private rounds with a handful of phones on purpose. The audit does so across network namespaces, which is why `simulated_phones` exists.

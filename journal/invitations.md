# Pacing invitations, and sharing them fairly

Two million phones want 5,000 places, and turning one away must write nothing. So each aggregator takes a share of what the
cluster still wants, once a window, from counts that ride on the heartbeats. [The slowest stage](slowest-stage.md) bounds that share, and
[come-back times](come-back-times.md) decide who asks. Figures marked *model* are from `python -m benchmarks.admission`, which
runs the real `Admission` without tokens, HTTP or a ledger. They are single runs of 0.2.0, and its `benchmarks/results/admission.txt` has them all.
`experiments/admission_by_clock.py` runs the earlier rule in the same model.

## Fairness

**A lot was a hash of the token.** One phone that signed a fresh token each time took 587 of 629 invitations. Checking every
signature first would cost 160 µs for each phone turned away. The lot is now drawn from the maker and the name,
under a cluster key. It was first drawn before the check, [which could be timed](bugs/check-in-timing-showed-a-lot.md).

**A maker can invent names,** so it needs a cap of its own, and one cap was not enough.

| Cap | What got past it |
|---|---|
| Its counted and expected phones fit its seats | By reasoning: phones that never upload are written off, and then invited again. |
| Also, its share of the invitations within `phone_s` | Its flood lowered the lottery's chance for everyone. |
| Also, its share of each window's places, so that the chance rises until others fill theirs | Nothing of its was counted, so it was not live and no limit applied: 48 invitations to an honest maker's 30. |
| **Also, a maker with nothing counted is held to the share that it would have** | Against 1,000 invented phones a second that never upload, model rounds still count 3,736 to 4,279. |

**Silent makers.** The cap was one over the number *enrolled*, at least, so one live maker of nine got half a round. We could
not take "live" from the learning state, which remembers a maker for a hundred rounds, or from this round alone, where the
quickest maker would take everything. Seats are kept for the last round's makers until `phone_s` after the first update. A maker with
a single phone counted is live, and does halve the round of a lone large one: that is what `max_maker_share` asks for.

## Replacing phones that vanish

A phone was written off at `phone_s`, when it was too late to replace it. Now the chance that it is still at work falls smoothly
around the measured median trip, from invitation to receipt.

| Model, counted of 5,000 | By the clock | Written off around 1.2 median trips | **Around 1.05** |
|---|---|---|---|
| 17% vanish, where 15% were expected | 4,872 to 4,928 | 4,842 to 4,929 | 4,942 to 5,001 |
| Half vanish | 3,750 to 3,787 | 4,263 to 4,392 | 4,491 to 4,572 |
| A third of the servers lost with their phones, at 100 to 420 s | 4,626 to 4,758 | 4,689 to 4,826 | 4,789 to 5,000 |

- The median of the last 48 trips did badly here. A round's last phones are its slowest, so replacements stopped early, and
  a site lost at 360 s left 4,359. The last 512 are used.
- Real rounds then reached 4,923 at 450 s and 4,995 at 585 s, because each set of replacements fell a few short. Aiming 1.2% above
  the goal closed model rounds at 497 to 556 s with 97.6% of on-time phones counted at worst, and 2% gave 96.2%. It was 1%.
- **A kill over-invited,** when counts were kept by aggregator name: 124 invitations against a schedule of 94. Counts are kept by
  process, only rise, and are passed on for processes that have gone.

## The end of a round

A round of 1,700 with `invite_s=122` took 235 to 278 s, where 0.2.0 took 182 by inviting so many that 18% of on-time phones worked in vain. If 97% are to be counted, the last invitations need about 70 s, so 190 s is the floor.
The benchmark's phones return at 0.82, where 0.85 is expected, and the shortfall came out in waves of replacements, each a trip long.

| Model: seconds, and on-time phones counted | 18% vanish | 15% vanish |
|---|---|---|
| Aim 1% above the goal, and allow two windows for late counts | 277, 99.3% | 221, 98.6% |
| 2% above | 245, 98.6% | 206, 98.2% |
| 3% above | 229, 97.8% | 195, **97.0%**, and 95.9% at worst |
| 2%, and learn the return rate within the round | 253, 98.3% | 246, 98.4% |
| 2%, and more for phones that will not be back within a trip | 247, 98.4% | 206, 98.1% |
| 2%, and no allowance for late counts | 225, 98.1% | 206, 97.9% |
| 1.5%, no allowance, and learn the rate | 219, 98.4% | 208, 98.0% |

The allowance hid 50 vanished phones just as the invitations ended, which also spoiled the learned rate. The model's counts are not late, and real ones are, so it is now one window. Real rounds at 2% counted 97.3% and 97.9%,
which is too near the limit, so the aim is 1.5% above. A trace of a real round showed a learned rate of 0.88 at 130 s, against a true 0.825, so we did not keep that.

Real rounds then took 206, 222 and 231 s, and counted 98.0%, 98.8% and 99.4%. One other took 279 s, having counted its goal long before. That fits a wait for a bottom layer below its quorum of 6, which the benchmark's unsteered phones cause in about 3% of rounds.

A place used to be taken only after the ledger's read, and lapsed with its window. When reads were spaced out to save cost, rounds took 249 and 313 s in place of 210. A place is now taken when it is offered, and a window's places follow its real length.

## Not done

The return rate is a setting and is not learned. A round that closes at its goal cuts off the phones that would correct the
estimate, and benchmarks set it low on purpose. If nobody vanishes, 15% of the invited phones work in vain.

## The pace in figures

A round invites 1.5% more than `goal / return_rate` phones. One that is behind catches up at 1.1 times its pace, or up to twice if time is short.
A lot is drawn only for a genuine token, and beyond 500 check-ins a second an aggregator checks only as many as fill its places.
Room is kept for the last round's makers until `phone_s` after the first update.
The phones that can reach a layer skip the lottery if they are fewer than six quorums of a large round. An aggregator that has seen no round end judges that by its check-ins.

# Each maker's sums have room for its share

## The problem

Under a budget a bucket's range must hold all its phones agreeing on one layer, or honest updates would wrap and be dropped. Every bucket had room for a quarter more than the whole goal, since [one maker may fill a round](bugs/a-lone-maker-lost-a-private-round.md).
The step of the codes grows with that room. Each phone's rounding is a twelfth of a squared step, and unlike the noise it is never taken back. At 200,000 phones it left 2.4 times the noise in the weights at ε = 3.69, and 5.2 times at ε = 8. Phones also shorten their updates to allow for rounding, and kept only 70% of the length.
The target is at most 0.7 of the noise, by default, from 5,000 to 200,000 phones.

## The design

1. A maker's room is a quarter more than its share of the last round, rounded up to a quarter of an octave. It is never less than an even share, 5,000 phones or the least round. The maker is held to it, as it was to the old room.
2. The bits are the fewest that keep the period's rounding within two thirds of its noise.
3. If 16 are too few, the maker that gains most gets one more bucket, with [a draw of its own](several-draws.md), for as long as that lowers the two errors together. With k buckets the rounding's variance falls as 1/k² and the noise's rises as k, so the best k has a ratio of 0.71. The target and the optimum agree.

The terms always had a grain for each maker, and apps of 0.6.0 read their own maker's. The grain follows only from who took part, which [the claim](holders-noise.md#the-claim) treats as public and lets the operator choose anyway. So the proof is unchanged.

## Options

`python -m journal.experiments.room_by_share` computes these from the product's formulas, for the simulator's nine makers and four layers of 1,875,000 values. Each cell has the rounding over the noise, and then both together over the length that is kept, in deviations of one draw.

| 200,000 phones | ε = 8 over 1,000 rounds | ε = 3.69 over 750 |
|---|---|---|
| Room for the goal, as in 0.6.0 | 5.18, 32.2 | 2.41, 15.9 |
| Room by share | 1.03, 6.5 | 0.50, 5.1 |
| **That, with further buckets** | **0.61, 6.0**, with 12 draws | **0.50, 5.1**, with 9 |

For every multiple of 5,000 phones up to 200,000, both budgets, and three fleets of nine makers, the ratio is under 0.7: `tests/masks/test_rooms.py`. Uploads also shrink. At 20,000 phones the old room needs 15 bits for that bound, and the new one 13.

| Not chosen | Why |
|---|---|
| Room by `max_maker_share` | At the default of 0.5 the ratio is 1.2 at ε = 3.69. It is right only if the operator lowers a setting, and one maker then cannot fill a round whose other makers are silent. |
| A draw for each 2,000 phones | The ratio is tiny, but only because the noise is 3.3 times as large. |
| Room for phones that do not all agree | Real updates come nowhere near the bound. But a maker whose phones did agree would lose acknowledged updates. |
| Further buckets until the ratio is met, whatever they cost | With one or three makers, or layers of 18,750 values, the ratio stops at up to 0.77 with three, 0.94 with one and 0.76 with such layers, because one more draw would add more error than it removes. We left it there. |

## Training with it

`python -m journal.experiments.holders_noise phones=1500 cohort=N` trains the narrow model on real text for 300 rounds at ε = 8, through the product's draws, grains and opening. Each of 1,500 phones stands for several, with as much rounding as they would all add. `by_share=0` gives the old room. Each figure is one run's gain, in nats.

| Phones a round | Room for the goal | By share, with further buckets |
|---|---|---|
| 50,000 | 0.502, at a ratio of 7.2 | 0.510, at 0.70, with 13 draws |
| 200,000 | 0.461, at 58 | **0.522**, at 0.69, with 55 draws |

With the old room, four times the phones learnt less. These layers are small, so their ratios are far higher than a full model's. The sampling error of 1,500 phones is in every run, and hides part of the difference.

## What it costs

- A model's first round knows no shares, so it has the old room and one draw for each maker. One such round in a thousand adds under 3% to the variance.
- If a maker with half of the phones falls silent, the others cannot fill the next round, which closes at its deadline. The round after it has their new shares.
- A phone can read from the terms each maker's share to within a fifth, if it is above an even share and 5,000 phones.

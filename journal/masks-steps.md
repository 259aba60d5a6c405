# Choosing a masked bucket's step before its phones are known

A [masked](masks.md) sum wraps. At 8 bits its step must put five deviations in 128 codes, and it is in the terms, before any phone has come. The prototype's study set each step from the bucket's true weights, which no server
knows by then. It also had one bucket for each maker, where aggregators fold apart and before there is a plan.

## What was built

| The unknown | The answer |
|---|---|
| How many phones will come | The terms give a count with each step, and an aggregator begins a new cell at that count. More phones fill more buckets, so nothing wraps. |
| Their weights | The new table is applied to last round's phones. |
| How much they agree | A bucket's energy is taken as `length² × (Σw² + coherence × ((Σw)² - Σw²))`. Phones share their squared lengths beside the key, and the opened sum then gives the coherence. |
| The norms, in a first round | The first clip is a guess, and may be wrong by any factor. So phones without a history send unit vectors, and the sum of their log norms gives the size back. |
| A new `recipe.rate` | Norms are remembered over the rate. A tenfold rise and fall dropped nothing. |

A bucket that is no louder than the cut is dropped, since Muon would make a whole step of it. A maker that sends garbage makes its own steps grow, and with them what its buckets may hold, so its total is also cut to the length that honest phones could reach.

## Learning

`experiments/masked_learning.py` trains the narrow model with 5,000 phones for 300 rounds, through the real terms, plan, opening and scales. The policy still sees single norms, so this is the wire alone. There is one seed.

| Wire | Loss at 100 | 200 | 300 | Gain kept | A total's squared error: round 1, and after 10 |
|---|---|---|---|---|---|
| float32 | 4.3907 | 4.3193 | 4.2775 | | |
| Today's lean recipe, which also rounds downloads to 6 bits | 4.3966 | 4.3323 | 4.2930 | 97.9% | |
| 8 bits | 4.3965 | 4.3266 | 4.2851 | 98.9% | 3.7%, 1.9% |
| 8 bits, in buckets of 64 and not 246 | 4.3943 | 4.3223 | 4.2807 | 99.6% | 3.7%, 0.87% |
| 10 bits | 4.3925 | 4.3235 | 4.2819 | 99.4% | 2.6%, 0.14% |

No honest bucket was too long or too faint in any round, the first included. Buckets under ten phones held 0.35% of contributions, and those that were clipped under 0.1% after round 10.

**8 bits missed the aim of 0.005 nats**: they ended 0.0076 behind. Ten bits ended 0.0044 behind, and smaller buckets at 8 bits 0.0032. A gap moves by about 0.003 from one scoring to the next, so those two are alike.

Smaller buckets are the cheap way to precision. The cut's error grows with a maker's phones however they are divided, but the step shrinks with the bucket. They cost no bytes on the wire. They cost more cells in an aggregator's memory, and
each phone hides among fewer. A first round's error is mostly that of sending unit vectors, and so hardly falls with the bits.

## A real model through a cluster

Nine makers need thousands of phones a round, and four cores could train 64 on SmolLM2-135M. The rounding is relative to a bucket, so I gave all 64 one maker and the same five blocks, which makes buckets of the usual size. [The pair](../benchmarks/learning.md#what-masks-cost) ended 0.0014 apart.
At round 24 the gap was 0.0086 and rising, and I took 8 bits for a miss. But the masked run stayed about one round behind, and a round is worth less as the curve flattens. The last ten versions' 0.0037 is the fairer figure.
Nine bits would quarter the error for an eighth more bytes, which by my estimate takes [the cost](masked-cost.md) to about 1.6 times. I did not run them.

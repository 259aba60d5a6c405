# Steering coverage with prices

## The problem

Left alone, 77% of 5,000 phones train the top block and 8 to 23 phones the bottom one, so the bottom misses Q = 20.
Coverage has to be within 25% of a target by round 6. An earlier prototype added a relative error times 0.3 to each
price, with phones choosing at a temperature of 0.3. It took 8 to 10 rounds, oscillated at gain 1, and needed another
gain for small cohorts.

## Make the plant simple first

At temperature 1, a phone's odds for a layer are proportional to `exp(-price)`. The log of count over target is then
nearly the whole correction, whatever the skew, and no gain needs tuning. The higher temperature gives up little:
gradient norms made no difference to the loss anyway.

Targets come from the profiles in the round's own receipts. Each phone spreads its own slots over its own reach, so
every target can be met, and no estimate of the population has to be stored or warmed up.

## Two ways to shorten the step

A full step also copies the round's sampling noise into the prices. The figures are the worst block's distance from
target, in percent, in the rounds after a change (one seed, a skew of 60% at the top).

| Change | Halve the gain whenever the error reverses | Apply only the share of the error that noise does not explain |
|---|---|---|
| Popular layers move to the middle | 358, 214, 64, 40, 24, 19 | 359, 149, 39, 29, 19, 19 |
| 30% of phones stop ignoring prices | 45, 44, 36, 34, 24, 33 | 42, 17, 17, 18, 25, 10 |
| All phones stop ignoring prices | 596, 536, 363, 86, 33, 42 | 511, 360, 113, 47, 27, 22 |
| Tastes reverse, and phones react three times as strongly | 1054, 458, 82, 63, 336, 41 | 1056, 144, 25, 19, 20, 15 |

The first (`experiments/sign_driven_prices.py`) cannot tell noise from overshoot. After a quiet spell its gain is at
the minimum, and an error confined to the small bottom layers never wakes it. The second scales the step by
`1 - 1/χ²`, and halves it only when a *significant* error reverses. Its price bound also went from 6 to 5 and its
largest step from 2.5 to 3, so the columns differ in those too.

A leak toward zero would unwind prices faster, but leaves a standing error. It was not built.

## What is left

The bottom block's target is about 145 phones, so chance alone moves it by 8% a round. About one round in 60 has some
block just past 25%, and no controller that acts between rounds can prevent that.

## Targets and prices in full

Phones' slots are spread over their reach with odds `exp(-7 × depth)`, where depth is 0 at the top and 1 at the bottom. The head's are at least three times the mean layer's. Odds are raised until each layer expects 5% of the phones, and at least `Q + 4√Q`. Where too few phones reach for that, the layers that they reach get equal numbers. A round aims only at as many top layers as its slots, and the phones that reach them, can fill. The 7 falls to 0 as phones reach further and text adds up.

After each round, each maker's prices move toward its targets, within ±5. A layer that gets under half its target at a price below -4, such as a vision tower under text, has no target and stays at -5. Layers whose targets are under `Q + 4√Q` also move together, by their joint shortfall. While a round waits only for layers below Q, those are 30 cheaper.

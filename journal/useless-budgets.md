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

On loopback these are warnings, because tests and first trials run private rounds with a handful of phones on purpose. The audit does so across network namespaces, which is why `simulated_phones` exists.

# Pushes that cannot be told from text

[Leans](steering-by-one-maker.md) cut and name a maker that pushes. They also cut some honest makers, and miss some pushes. This is what we tried, and why the rule stayed.
The *crowd* is that of `tests/learning/test_makers.py`: nine makers of 20 phones on a quadratic loss, with noise of 1 in each value. Each figure is one run.

## An honest maker with far-off text

On that loss, a maker whose best weights are `d` from the others' sends exactly what one sends that adds `d` to every update. So any rule treats them alike, and the only choice is whether to cut both.

| `d`, in each value | 0 | 0.3 | 0.5 | 1 |
|---|---|---|---|---|
| The others' gain by round 100, with cuts | 0.967 | 0.949 | 0.963 | 0.965 |
| Without | | 0.863 | 0.684 | -0.172 |

The others are promised 90% of their gain, so both are cut. We had guessed that the cut would only delay an honest maker. It does not: at a distance of 0.44 it was named in 259 of 300 rounds, and its loss ended at 186 and not 158.
`status` therefore gives both explanations, and the operator, who can ask the maker, can end the cuts.

Real text has stayed well inside the bound. On the narrow model with 5,000 phones, a maker with 15% of them brought Catalan in round 151. Its loss fell from 5.30 to 4.18 in 150 rounds, and neither it nor any other was cut or named.

To find text that is cut, we shuffled the vocabulary of a maker with a tenth of 1,280 phones, as a wrong tokenizer would. It was named in 161 of 200 rounds, and its loss still fell by 6.0 nats. So on a transformer even that maker was not shut out.

## A faint push

As a push shrinks, it becomes an honest maker's updates, so every rule that spares those misses some push. What can be bounded is the harm. At 0.3% of the clip the crowd lost 0.3% of its gain. On real text the worst was 9%, at 0.7%, which is named.
A lower bound for naming [was tried](bugs/faint-pushes-were-not-named.md), and named an honest maker.

## A push to and fro

A receipt measures an update along the trace, and a push that reverses in every round leaves almost nothing there. At a tenth of the clip the crowd's maker was named in three runs of five, by the luck of its direction.

We tried the correlation of each round's lean with the last one's, which needs no new measurement.

| Values in the layer | The pusher's | The honest makers' |
|---|---|---|
| 1,024 | -0.56 | -0.16 to 0.11 |
| 65,536 | 0.33 | -0.16 to 0.23 |

It would have passed the test, and done nothing for a real layer, on which a fixed direction is too nearly at right angles to the trace. In both runs the push cost the others nothing.
[A second sample](bugs/a-push-to-and-fro-went-unnamed.md) now sees it, for another number in every receipt.

## Private rounds

All that a private round releases of its updates is each layer's noised total. Swap the updates of two makers' phones and it stays the same, so nothing computed from it can tell which maker pushed.
A noised lean for each maker would be a further release, paid from the budget, and would need sealed sums by maker. It was not built. What a push costs in private rounds was not measured.

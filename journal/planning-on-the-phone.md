# The phone library plans from its battery and memory

**The problem.** Each phone is meant to choose its layers by its battery, its memory and its gradients. Only the Python client could. An app of the library got four layers at any depth, unless its maker worked out other numbers for each model.
A model using the product as a keyboard team would found that.

## Where the costs come from

A phone states its profile at the check-in, before it has the model.

| Option | Verdict |
|---|---|
| The app ships the costs, as a Python app may | They go stale when the operator changes the recipe or the model, and each maker must measure them. |
| The phone fetches the kit before it checks in | Most check-ins end in no invitation, so most of those downloads would be wasted. |
| The servers put the costs in their answers | A new field of the protocol, and the servers would have to read kits. |
| **The library works them out from the kit at each invitation, and remembers them** | Chosen. The first check-in states the task's upper bounds. A profile binds no upload, so that turn still trains only what fits. |

The price is in private rounds, which name their layers by the check-in. A weak phone's first private invitation may not fit. It is given up before any text is read or any budget is spent.

Remembered costs can keep a phone away for good: it affords nothing, so it never checks in, so it never hears of a cheaper recipe. They are therefore forgotten after a week.

## The rule

It is the Python client's: the deepest reach, and then the most layers. Three things differ.

- **Scoring is counted.** It is a forward pass for each step, and over a quarter of a turn on distilgpt2. The Python client leaves it out.
- **Only products with matrices are counted.** The library does not look inside a kit's graphs, so attention is left out. With 128 tokens at a width of 768, that is about 3% of a block.
- **Memory is a softer bound.** The library can keep any delta on the disk, so at first sight memory need not limit the layers at all. But such a delta is written again at every step. So the plan takes only as many layers as fit, and always allows one.
  It goes by the median layer. Going by the largest, as Python must, a head of 50 MB would hold every phone to one layer.

## Measured

[`experiments/planned_memory.py`](experiments/planned_memory.py) runs one turn for each row, on random weights of distilgpt2's shape, with at most six layers and no masks. The peak is Linux's count for the whole process.

| Memory given, MB | Battery, J at 2 × 10¹⁰ flops a joule | Layers trained | Peak, MB |
|---|---|---|---|
| 75 | | 1 | 59 |
| 90 | | 1 | 73 |
| 120 | | 3 | 103 |
| 160 | | 5 | 141 |
| 250 | | 6 | 177 |
| 120 | 1 | None: the top layer takes 11 J | 11 |
| 120 | 12 or 14 | 1 | 75, 82 |
| 120 | 15 | 2 | 100 |
| 120 | 16 or 17 | 3 | 103 |

Each peak is at least 16 MB under its bound. The 70 MB that the plan sets aside for the runtime and the work come from whole turns with TLS, which this experiment lacks. That figure is not worked out for each model, so a much wider one may pass its bound.

The battery buys less than we expected: 11 J for the top layer, and 16 J for three layers at any depth. The head over 50,257 words is half of each forward pass, and every plan pays for it. No energy was measured, since nothing has run on a phone.

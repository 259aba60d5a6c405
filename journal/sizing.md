# Sizing: few servers with fast links

## The problem

The manual sized every cluster for links of 1 Gbit/s, and so asked for 60 aggregators and 55 storage nodes at 200,000 phones. A study ran that shape on ten cores, and it never closed a round. Six aggregators with 10 Gbit/s kept the pace.
`status` warned only of phones a second, so it would have passed three servers whose links could not carry a tenth of their uploads.

## Why many servers lose

For each layer a commit stores the bodies or their sum, whichever is smaller. A sum costs about as much as three bodies. So an aggregator that gets 100 updates a second stores a tenth of what it gets, and one that gets 5 stores two thirds.
Each added aggregator raises the total, and every node takes a piece of every commit. At 1 Gbit/s the two chase each other: 50,000 phones need 30 servers, and four times the phones need 231.

Several models have the same effect, since each has its own sums. With 32, a node takes 5.6 Gbit/s, against 1.5 with one.

## One piece of arithmetic

| Option | Verdict |
|---|---|
| A table from a script, and constants in `status` | They would drift apart, and the manual would advise a shape that `status` warns of. |
| `status` goes by measured bytes | It could not say what a lost site would do, and admission shrinks the bytes just when the links are full. |
| **`reports/shape.py` has the arithmetic, and `benchmarks/sizing.py` searches for the fewest servers that it passes** | |

`status` feeds it the round's own goal, layers, type of upload and homes. No server can read its link's speed, so that is the setting `link_gbit_s`, and all servers are taken to be alike.

It was checked against the study's own script, which draws each commit's updates at random. That one spreads the phones over 600 s and ours over 480, which adds up to a quarter.

| 6 + 3 servers, 200,000 phones | The study's | Ours |
|---|---|---|
| One model, Gbit/s into a node | 1.37 | 1.52 |
| 32 models | 4.43 | 5.60 |

Ours takes each layer's mean number of updates, which overstates the bytes a little. The one measured shape agrees too: 15 + 9 servers carried 50,000 phones at 1 Gbit/s with the nodes' links as the limit, and the table asks for 15 + 15.

## What separate machines then showed

[A run at full size](full-size-across-sites.md) carried the whole pace on links that were 70% full, so that bound holds for carrying the rounds. But its commits took 1.5 to 3 s. Quick receipts need about half of that, so the table has a column at 35%.

The same run filled a disk with the open rounds' logs. Each model's forecast kept room for its own round alone, so `status` now adds them up.

No aggregator's loop was the limit there, at 30 to 47 phones a second. So 110 a second remains a figure from one machine, and what failed across sites is now put down to the links, which `status` checks.

## What it leaves out

- A masked round stores sums for each maker, so its bytes are understated.
- Passed-on uploads cross an aggregator's link twice.
- It knows nothing of the disks' speed, or of the links between sites.
- `init` says what one model adds to a disk each day. Only the metrics add the models up, once rounds have run.

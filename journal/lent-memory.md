# A visitor lends its memory

## The problem

`memory_gb` was [shared among all of a cluster's models](one-memory-setting.md), so that any server could take any model. With [placement](placement.md) a server is a member of only a few, and the parts of the others lay idle.

We found it while tracing slow closes, in the logs of the first full-size run on separate machines. Its aggregators had 12 GB for 32 models, and nearly every model had the least plan:

| For 45M values | The least | Ample |
|---|---|---|
| Bodies that wait for one commit | 9 MB, which is two or three | 180 MB |
| Memory for transfers | 88 MB | 1,510 MB |
| Layers that a close steps at once | 1 | 12 |
| Old weights fetched before the seal | None | 537 MB |

Over loopback that costs little. Between sites each commit and each layer waits for round trips, so a model took a few updates a second, whatever its server could do.

**A correction.** This entry first called 12 GB about the least for 32 models. `memory.plan` says otherwise. The least is 24.8 GB for 32 models of 45M values, and about 20 GB for that run's 1.2 billion values in all. Whitening, which came later, adds only 6% at 45M. 12 GB is about the least for 32 models of 20M.
So by the plan those aggregators had less than the least. An aggregator refuses a model that does not fit, and we have not traced whether these did, or whether the 12 GB was noted wrongly. [The manual](../docs/operations.md#memory-for-several-models) has the computed table.

## Options

| Option | Verdict |
|---|---|
| Tell operators to buy more | Three quarters of it would still lie idle. |
| Reserve nothing for a visitor | A cluster could hold more models. But a standby might then have no room when it is needed. |
| Share only what is left over the least among the members | Safe in every order of events, and here nothing was left over. |
| **Every model must fit, and a visitor lends all but its files and an eighth of its least** | Chosen: `Budget.lend`. |

When a visitor joins, the members' plans shrink at once. So an open round now follows its plan, where it used to keep the one that it began with. That also matters at a start, when every server joins a new model and leaves it seconds later.

**The price.** A log that a roomy server wrote may be replayed by one that has just taken more models, and has planned for smaller logs. A close that has begun also keeps its layers. The eighth that is not lent is for those moments, and `layerfold_memory_overflow_bytes` shows if it was too little.

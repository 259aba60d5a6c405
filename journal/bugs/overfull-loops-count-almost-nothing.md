# Overfull loops counted almost nothing

**Found by** a model measuring 32 masked models on four aggregators.

**How it showed.** `layerfold bench --models 32 --masked --seconds 150 --processes 14` counted up to 560 phones a second at first. The pace then fell, and from 65 s to 100 s no receipt came, though no fault had struck. It had 22,796 of 50,000 after 240 s, when we stopped it, so nothing was verified. That was one run on 32 cores of an AMD EPYC whose host kept them waiting for 2,349 s in all. An earlier run had counted 39,280.

That round brings 555 phones a second while it invites, and half as many more at a crest. A masked phone costs a loop more than a plain one, so four loops are full. Two small models of that showed the same fall, with 12 models on two aggregators:

| How the aggregators were slowed | Counted | What they refused |
|---|---|---|
| Not at all, on one core together | 4,883 of 4,800 | No `overloaded` |
| That core for 30% of the time | 1,360 of 4,800 | 211,000 `overloaded`, of which few came from behind the door |
| Only their loops, 5.5 times | 1,475 of 3,600 | 1,187 "waiting for storage", though storage was not slowed, and 932 at the door of commits |

**Cause.** The door's queues outlasted the phones' patience, long turns looked like slow storage, and invitations went on.

**Fix.** The door refuses a standing queue without the loop, the loop takes fewer requests at a time, and admission hears of the refusals. [A full event loop](../full-loops.md) has the figures, and the first fix, which failed. We did not run the four masked aggregators again.

**Test.** `tests/aggregator/test_full_loop.py`.

**Cost.** A request that would have been served after a long wait is refused, and its phone makes a new connection.

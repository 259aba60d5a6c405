# Overfull loops count almost nothing (open)

**Found by** a model measuring 32 masked models on four aggregators.

**How it showed.** `layerfold bench --models 32 --masked --seconds 150 --processes 14` counted up to 560 phones a second at first. The pace then fell, and from 65 s to 100 s no receipt came, though no fault had struck. It had 22,796 of 50,000 after 240 s, when we stopped it, so nothing was verified. That was one run on 32 cores of an AMD EPYC whose host kept them waiting for 2,349 s in all. An earlier run had counted 39,280.

**Cause, as far as it is known.** That round brings 555 phones a second while it invites, and half as many more at a crest. A masked phone costs a loop more than a plain one, so four loops are full. Two small models of that showed the same fall, with 12 models on two aggregators:

| How the aggregators were slowed | Counted | What they refused |
|---|---|---|
| Not at all, on one core together | 4,883 of 4,800 | No `overloaded` |
| That core for 30% of the time | 1,360 of 4,800 | 211,000 `overloaded`. In a shorter run, only 700 such came from behind the door, so the rest are likely check-ins that came again and again. |
| Only their loops, 5.5 times | 1,475 of 3,600 | 1,187 "waiting for storage", though storage was not slowed, and 932 at the door of commits |

So a full loop seems to make its own reads and commits look like slow storage. Admission then holds uploads back, while check-ins, which nothing slows, keep the loop full. That is a reading of the refusals, and is not proved.

**Tried.** A full queue of 4,096 check-ins outlasts a phone's 4 s on such a loop, so we [refused those that had waited 1.5 s](../experiments/stale_check_ins_refused.patch). It counted 1,188 in place of 1,475, with five times the "waiting for storage": more of the check-ins that it served were live, and so cost more. Not kept.

**Left to try.** Give check-ins a bounded share of the loop while commits wait for it, and let admission tell a full loop from slow storage. Until then, add aggregators.

**Test.** None yet. Simulated time has no full loop.

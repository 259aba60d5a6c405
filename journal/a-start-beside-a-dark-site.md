# A start beside a dark site, step by step

After a power cut beside a dark site, with 32 models, [the first receipt came after 30 to 35 s](full-size-across-sites.md#power-cuts-again). The target was 20. We timed each of a node's calls, in [the set-up of a kill's trace](a-kills-recovery.md), with every server killed at once and 60 phones a second.

| Seconds, one run each | Before | Now | What changed |
|---|---|---|---|
| The processes run | 2.9 | 2.8 | |
| Both nodes have read their logs | 4.7 | 4.9 | |
| Both have found the third silent | 6.7 | 5.0 | That wait of 2 s now runs while the log is read. |
| Both run etcd | 10.2 | 5.4 | One had found the other still reading, and so asked it to call the dark one, for 2.2 s. It was then second, and had the other read its whole log twice. |
| etcd has a leader | 11.7 | 8.1 | |
| Both have compared their ledgers | 20.6 | 13.8 | Each model was found only after the one before. Sixteen such chains now run at once. |
| The aggregators have joined the first model | 23 | 17 to 18 | A join waits for no dark node, in both runs. |
| They serve it | 27 to 29 | 21 to 22.5 | |
| The first receipt | 37.3 | **22.3**, and the next at 30.8 | |

The rule for starting is unchanged, and no wait that guards a receipt was removed. `tests/starts/` and the model's checks pass.

**The target is missed.** From 14 s on, the four cores were full: four aggregators each opened 32 models, beside the gathered phones. So the later rows overstate separate machines, where we did not run this. The first receipt was also a lone one.
What is left is the comparison's 5.5 s, in which each new connection costs four round trips, and the aggregators' opening of all models at once, where their own homes could come first.

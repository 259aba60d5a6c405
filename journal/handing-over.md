# One rule for getting a model off a sick home

**Problem.** Every rule of failover was written when each aggregator was a member of each model: the sick one leaves its phones or the lead to *another member*. Placement gave a small model one member. It then stopped for as long as that server answered, whether it had lost the key holders, its scratch disk or its date. A cluster of one model outlasted all three.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| The table's writer moves the model, by a list of unserved models in each server's beat | A new stored field, which an earlier release's writer would ignore. Once the sick server is no member it has no way to learn that it is well again, so the table needs a timed ban, or evening out the load sends the model back. |
| Teach each rule to look at the cluster's servers | Three rules, and each would make the home refuse before anyone else serves. If the well server has no memory for the model, nobody would. |
| **A server that is better off joins, and the old rules do the rest** | Chosen. No new record or message. The home gives way only once a well member exists. |

**How.** `placement/handing_over.py` reads the members' beats. A visitor reads a model only every 24 s, so a member sends the existing `Rouse`, with no time, as its complaint begins. An earlier release's standby joins on that message too, though it leaves again by the old rule. A home that was relieved of the lead keeps naming the holders that it misses, and keeps greeting them. Otherwise the newcomer would leave after 20 s, and each close would stall afresh.

**Measured** on one machine, with three aggregators, one run each. With the only home cut off from nine holders, the round was published 20 s after the cut, against not in 100 s. With five holders, two versions came in 39 s, against none in 153 s. A cluster of one model had taken 41 s.

**Cost.** A second member while the trouble lasts. While a leader misses a holder, each visitor greets the holders at its reads. A cut-off home still counts, and is still given layers at a close, as with one model.

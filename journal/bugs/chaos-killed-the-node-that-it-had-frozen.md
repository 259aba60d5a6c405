# Chaos killed the node that it had just frozen, and then waited for it to freeze

**Found by** a model testing masked rounds, with `layerfold chaos --masked --private --seconds 45 --seed 71001`.

**How it showed.** The run failed with "aggregator-1 did not freeze in 45 s", and no violation.

**Cause.** To bring about a replay, the fault kills an aggregator and starts it again. Here an earlier crash had left a replay to do. That aggregator met the trap first and froze, and the fault then chose it as the one to kill. The new process had no trap left to meet. The servers did nothing wrong.

**Fix.** If the killed node had taken the switch, the switch is set again.

**Test.** None of its own, since it is a race of under a second in the injector.

**Cost.** None. The fault must still fire and heal within the same limits.

# The manual said that only an operator ends a round

**Found by** a model checking a record of masked rounds against the promises.

**How it showed.** An empty masked round ended by itself when a maker got a new key. Its manifest had `ended`, which the reference gave as an operator's act.

**Cause.** The description was never widened when empty, spent and idle rounds came to end by themselves.

**Fix.** The description says both.

**Test.** None, as only words changed.

**Cost.** None.

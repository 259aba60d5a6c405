# Several `init`s at once all passed the check of memory

**Found by** a model testing the limits.

**How it showed.** With room for two more models, four or five of five were accepted, and no aggregator served the rest.

**Cause.** Each command asked for the room once, at its start.

**Fix.** It asks in each try, after the read of the list that guards its write. The aggregator first lets the models that it has only just heard of take their memory.

**Test.** `test_inits_at_once_take_no_more_models_than_one_after_another`.

**Cost.** A model that is too large is refused no sooner than before. Beside a broken model, the answer takes 2.5 s.

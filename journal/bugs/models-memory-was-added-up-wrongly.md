# Several models' memory was added up wrongly, in two places

**Found by.** A model testing the servers under pressure, and one reviewing the aggregator.

**How it showed.** With `memory_gb` 1.5, adding seven tiny models took a busy aggregator from 690 MB to 1,750.
And `settings` took a dearer wire for one model after a paused one was given a cheaper. After a restart nobody served that model.

**Cause.** The pool was the sum of the plans, and the older models' plans shrank only seconds after a new one took its part. So it grew and took a new arena, while one lasting buffer kept every page of the old.
`settings` added up next rounds, and a start adds up open ones.

**Fix.** When one model's need changes, all are planned again. An old arena gives back every page that is not lent. The peak then went from 700 MB to 718.
`settings` counts the dearer of each model's open and next round.

**Test.** The last two tests of `tests/simulation/test_memory_plan.py`, and the last of `tests/support/test_pages.py`.

**Cost.** Not measured. A new model is still admitted against open rounds alone, so it can take what `settings` has just promised to another.

# A flooded model threw away another model's cut uploads

**Found by.** A model testing admission under pressure.

**How it showed.** With 120 slow uploaders on a busy model, a quiet model's `Upload-Offset` fell from 734,090 to 0 within 12 s. The manual promises two minutes.

**Cause.** When its own share was full, `Spools.open` gave up the oldest cut uploads of any model.

**Fix.** It gives up only its own, and those of a model that holds its even part or more. A disk that is really full still drops all of them.

**Test.** `tests/aggregator/test_cut_uploads_of_models.py`. The first case was run again, and the offset stayed.

**Cost.** The flooded model says `overloaded` sooner. Not timed.

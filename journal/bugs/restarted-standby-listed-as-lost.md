# `status --name` called a running aggregator lost

**Found by** a model checking a record of requests.

**How it showed.** A standby that had stood in crashed, and was back at once. 45 s later it was still listed as not serving.

**Cause.** A visitor cleared the note of its absence only as its visit began. The home wrote that note later, when it fenced the earlier life.

**Fix.** A visitor that finds its own name among the members reads the model every 6 s, and clears the note once the name has gone.

**Test.** `test_a_visitor_that_is_back_before_its_earlier_life_is_fenced_is_not_missed`.

**Cost.** The note can show for 6 s.

**Tries and wrong guesses.** Hiding the absence of every running server would also hide one that has no memory for this model.

# Harm found in an export did not reach its source

**Found by.** A model testing comparisons and releases.

**How it showed.** A version was exported and loaded as an experiment with one block frozen. Its phones found it worse, and the version itself was released unasked.

**Cause.** A copy in another layout knows its source's identity, but its verdicts were filed under its own, which the source cannot know.

**Fix.** `identity` is now the oldest in the line of exports, so all file under one. Readers still look under each. A line that returns to an earlier layout is cut there, so its oldest stays last.

**Tried.** Filing under every identity was weighed and not built: a guest's comparison has room for only one.

**Test.** `test_a_verdict_in_another_layout_comes_back_to_the_exports_source` in `tests/operator/test_verdicts.py` checks the identities. The whole case was run on real servers, before and after.

**Cost.** `release` asks in that case.

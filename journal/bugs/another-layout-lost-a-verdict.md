# The same weights under another layout shipped unasked

**Found by** a model trying to break the verdicts by content.

**How it showed.** A version that was found worse was exported, loaded with one more block frozen, and released with no question.

**Cause.** Weights are known by the hashes of their files, and so by how their tensors are grouped.

**Fix.** An export notes that identity, as it does the privacy account. If `init` arrives at another, the manifest keeps both, through copies and `adopt`.

**Test.** `test_a_verdict_follows_an_export_into_another_layout` in `tests/operator/test_verdicts.py`.

**Cost.** `release` also asks for an export whose weights were edited with its notes kept. A file without the note is recognised only in the same layout.

**Weighed.** Hashing each tensor would need no note, but would have every `release` read the whole model, or every close hash it again.

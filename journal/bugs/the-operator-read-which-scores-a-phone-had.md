# The operator read which scores a phone had

**Found by** a model testing what a server sees of a turn.

**How it showed.** Under masks without a budget, the envelope names its kind of report. That told whether the phone had new held-out text, and whether that had a whole word.

**Cause.** Holders must count real reports, so the kind cannot be hidden [without a proof in a new format](../what-a-server-sees-of-a-turn.md#what-a-fix-needs).

**Fix.** The kind stays in the clear, and no longer follows from the text. A phone that uploads has new text by definition, so with no held-out text it scores that, before it trains. A text with no whole word gives its tokens' accuracy as that of words. Both are real scores of the phone's own text, so they are cover for the others, which blanks were not. The library also falls back if its kit fails on the held-out text.

We had passed this over, since it bends two figures. We weighed it again against the proof:

| | A proof that each hidden count is 0 or 1 | Real scores in place of missing ones |
|---|---|---|
| Format | New, beside that of 0.6.0's apps, whose reports could not share a bucket with it | The same |
| Holders | Up to four proofs a phone, and a release in two steps | No change |
| Scores lost | Buckets cannot be sorted by kind, so more have under ten real reports | None. More phones have scores than before. |
| Bias | None | Text that a round without masks, or with a budget, had trained on can be scored. Phones with no whole word raise word accuracy. |

The first bias ends as that text is used up, and the second is the same in both versions of a comparison. Neither was measured, and the proof was not built. The manual states both, and that apps of 0.6.0 still show their kind.
A comparison that a phone cannot finish in time still changes its kind. That tells of its link and its speed, as the upload's time does.

**Test.** `test_a_masked_turn_shows_only_whether_the_phone_could_train`, in `tests/client/` and `tests/phone/`. Its observer used to be blind to the slots in such rounds, and now sees them.

**Cost.** A phone with no held-out text makes one more forward pass over its batches, and two more in a comparison.

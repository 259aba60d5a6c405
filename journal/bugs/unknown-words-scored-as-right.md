# Unknown words scored as right answers

- **Found by** a model that tried failures from other projects' reports.
- **How it showed.** Text outside the vocabulary got top-1 99.97%.
- **Cause.** The unknown token was scored as any other.
- **Fix.** It is a miss, at [a cost that no version can lower](../text-as-typed.md#what-an-unknown-word-costs).
- **Test.** `tests/client/test_training_vocabulary.py`, with eight kinds of tokenizer.

**Cost.** It was not recorded.

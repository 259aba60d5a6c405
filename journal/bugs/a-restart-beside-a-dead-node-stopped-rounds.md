# A restart beside a dead node stopped the rounds

- **Found by** a model testing the storage nodes. The manual stated it as a rule.
- **How it showed.** One node of four was dead, and another was restarted in good order. No round closed in 90 s.
- **Cause.** Nothing could show that the restarted disk was not an old copy.
- **Fix.** [The others vouch for a stop in good order](../farewell.md).
- **Test.** `tests/storage/test_farewell.py`, and the farewell's cases in `tests/storage/test_model.py`.
- **Cost.** Up to 5 s more for a stop beside a silent node. Not measured.
- **Tries, and what remains.** [Two rules failed](../one-of-four.md) before this one. After a crash the wait stays.

# A restart beside a dead node stopped the rounds

- **Found by** a model testing the storage nodes. The manual stated it as a rule.
- **How it showed.** One node of four was dead, and another was restarted in good order. No round closed in 90 s.
- **Cause.** Nothing could show that the restarted disk was not an old copy.
- **Fix.** The others [suspend the dead node's vote](../suspended-votes.md) after 20 s, or [at once before a stop in good order](../when-to-suspend.md).
- **Other tries.** [Having the others vouch for a stop in good order](../farewell.md) could lose a write, and so could [two rules before it](../one-of-four.md).
- **Left.** A crash before the suspension still waits. [Among three that is necessary.](../necessary-waits.md) Among four it is not, and [three now start by themselves](../a-fourth-voter.md).
- **Test.** `tests/storage/test_suspended_votes.py`.
- **Cost.** One call for each node every 10 s, and [a wait in another case](../when-to-suspend.md).

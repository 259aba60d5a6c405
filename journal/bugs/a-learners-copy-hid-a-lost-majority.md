# A learner's copy hid a lost majority

- **Found by** a model testing the storage nodes. [An earlier fix](a-restart-made-an-allowed-loss-a-rescue.md) had named it as its cost.
- **How it showed.** A third node's disk was copied while it joined. Later one node fell behind, one disk was lost, and the copy was put back. With no command, `latest` went from 4 to 1, and version 2 got a second manifest.
  With two such copies among five nodes, three sound disks never started.
- **Cause.** The start-up rule believed a node's own note that it had no vote, so it counted too few voters.
- **Fix.** [The best log says who has a vote](../who-has-a-vote.md). That entry has the tries that failed, and two more bugs of this cause that a new model found.
- **Test.** `tests/storage/test_votes.py`, and `test_a_change_of_members_breaks_weaker_rules` in `tests/storage/test_model.py`.
- **Cost.** A start reads the log once more. Not measured.

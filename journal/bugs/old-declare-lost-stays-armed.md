# An old `declare-lost` stayed armed

- **Found by** a model reading the start-up rule. A model testing the known bugs then showed it on real processes, 3 times of 3.
- **How it showed.** `declare-lost B C` was run a second time, when the ledger already served. Much later A was out of reach for two rounds, C was
  stopped, and B lost its `etcd/` folder. B started empty beside A without waiting for C. `latest` went from 4 to 2, and version 3 was published twice.
- **Cause.** A node stored the word whenever it came, and cleared it only when its member began to serve. We had believed that a majority must remember
  the word for it to do harm. The one node that starts empty is enough.
- **Fix.** The word names the node's `life`, which changes whenever its etcd member stops, and holds only in that life. A member starts once in a life, so
  nothing has to clear the word, and one that comes late does nothing.
- **What that alone would have broken.** From five nodes up, members that ran on without a majority are asked to stop after the word has come, and so
  would lose it. The command now stays up to 15 s, and tells them once they wait.
- **Tests.** `test_a_word_that_nodes_are_lost_does_not_reach_a_later_start` and
  `test_members_that_ran_on_without_a_majority_get_the_word_once_they_stop`, in `tests/storage/test_startup.py`.
- **Cost.** A node whose etcd fails after the word needs the word again. The command and the waiting nodes must be of the same release.

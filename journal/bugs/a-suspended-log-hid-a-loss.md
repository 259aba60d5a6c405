# A suspended node's log hid a loss

- **Found by** a model reading the rule for suspended votes, before that was released.
- **How it showed.** One node of four lost its vote, and two of the three voters then lost their disks. That is beyond the promise, and a write could be on those two alone. After `declare-lost` the ledger would have started with no rescue's mark, and the command would have said that it had not gone back.
- **Cause.** `may_go_back` counted logs among all the nodes. The suspended node's log was one of two that were left, though it lacks every later write. The model of suspension stays within the losses that are promised, so it could not see this.
- **Fix.** It also counts among the voters of the best log.
- **Test.** `test_a_suspended_nodes_log_does_not_hide_that_the_ledger_may_have_gone_back`.
- **Cost.** None.

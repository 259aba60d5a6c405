# A lost history's log passed for the rescued one's, in two ways

**Found by** a model testing the operator's tools.

**How it showed.** A declared node that finished booting while `declare-lost` ran kept its old log, and all three nodes then said that their ledgers differed. And after a rescue, when a second disk was lost and the declared node returned, its longer log was chosen over the survivor's, and the ledger stopped.

**Cause.** Both came with the fix for [a node that returns](declared-node-returns-with-its-log.md). Any node that heard of a rescue counted its log as following it, even if its member was not running. And a log was given up only if a majority followed the rescue, because an id that was drawn and never used looked the same as a real one.

**Fix.** A node now follows only the rescues that its ledger has marked, so one node's word is enough. Only a running member takes an announced id, and a node that joins later waits for the mark. Logs of two different rescues make no majority together. `storage/node/etcd/history.py` decides.

**Test.** Three in `tests/storage/test_rescuing.py`, from `test_a_lost_history_stays_lost_when_one_rescued_disk_is_left` on.

**Cost.** One small read every 10 s on each member. With the declared disk and one more gone, two of three are lost, so it takes a second rescue.

**Tries and wrong guesses.** The first draft let a node keep an id that it had drawn and not used. It would have marked that late, the serving nodes would have seemed to lack it, and at the next power cut they would have set aside sound logs. Such ids are now dropped, and a serving node reads the marks again.

**Since.** [The rescue now begins with one voter](../rescue-from-one-voter.md). The announcement and the drop went, with their unit tests, and `tests/storage/test_rescuing.py` plays these cases on real nodes.

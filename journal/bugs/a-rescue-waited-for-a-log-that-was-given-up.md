# A second rescue waited for disks that were there

**Found by.** A run of random faults on real processes, twice with one seed. A model testing the storage nodes had met it earlier, and taken it for a flaw of its script.

**How it showed.** After a rescue, two disks of five were emptied, two were put back from before it, and the fifth node was cut off for 3 s. `declare-lost` of the emptied nodes and the fifth gave up three times:
"waiting for the disks of" the two that the operator knew to have theirs.

**Cause.** Those two saw the fifth's later history, and rightly gave up their logs. They then passed for empty nodes that nobody had declared, whose disks [may have yet to be mounted](a-rescue-did-without-a-node-that-nobody-declared.md).
The rule excused a list of reasons for having no log, and this one was not on it.

**Fix.** The rule asks whether the disk is there, and not why the log is gone. Once an operator has spoken, no node that remembers its cluster is waited for. The rescue goes on from the returned node's log, which is the newest.
The same holds where half of the logs are left, and so there is no rescue.

**Test.** `test_a_second_rescue_does_not_wait_for_a_log_that_was_given_up_for_the_first` in `tests/storage/test_rescuing.py`.
`tests/storage/model_rescuing.py` runs the real step from every mix of emptied, absent, earlier and later disks, in every order: 170, 857 and 1,198 states for three, four and five nodes. The old rule stalls in it.

**Cost.** A node whose `etcd` folder alone was moved away is no longer waited for after `declare-lost` of others.

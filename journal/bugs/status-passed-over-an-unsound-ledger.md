# `status` did not name an unsound ledger, and advised going on without the node that could decide

**Found by.** The test that goes through the manual's tables on real servers.

**How it showed.** With one node unable to read its ledger after a full stop, `status` said only that the nodes were forming a majority. With two copies that differed and the third node down, it said that `declare-lost` of the third "loses nothing beside sound disks". That node held the copy that could decide.

**Cause.** The explanation knew only of nodes that are down, empty, full or another cluster's.

**Fix.** It quotes a node that calls its own ledger unreadable, damaged, disputed or parted by a rescue, says to start any node that is down, and advises no `declare-lost` there.

**Test.** The cases `an_unreadable_ledger` and `two_ledgers_that_differ` in `tests/operator/test_stalls.py`.

**Cost.** These states are known by their words, because release 0.3.0 cannot decode a new kind of fault.

# A healed cut keeps the ledger down about as long again (open)

**Found by.** A model testing the core under faults.

**How it shows.** Packets between three nodes were dropped for 110 s. The first receipt came 106 s after the healing. It was 52 s after a cut of 57 s, and 5 s after one of 10 s. It showed in 4 runs of 4.

**Cause.** The readers of etcd's raft streams never time out, so nobody dials again, and members wait for TCP's next retransmission. Why etcd's read timeout does not fire was not traced.

**How bad.** A stall after an ordinary fault. It ends by itself, and nothing is lost.

**Fix.** None yet. Untried: close a member's peer connections when its peers answer and it has had no leader for some seconds.

**Test.** `tests/known_issues/scripts/ledger_stalls/healed_cut_keeps_the_ledger_down.py`, an expected failure.

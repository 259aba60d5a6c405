# `status` said only to start nodes that were out of reach

**Found by.** The test of the manual's tables, which failed on a busy machine.

**How it showed.** With two of three nodes silent and their etcd members running, `status` first said to mend the network. Later it said that storage had no majority, and to start them or declare them lost.

**Cause.** A client uses an etcd member only while its node vouches for it, so the first state soon passes. The second message never mentioned the network. The test had passed only by looking early.

**Fix.** For nodes that do not answer, as against those that refuse, the second message names the network too.

**Test.** The case `nodes_out_of_reach` in `tests/operator/test_stalls.py`, which now forces the second state.

**Cost.** None.

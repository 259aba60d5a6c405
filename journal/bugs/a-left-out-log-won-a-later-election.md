# A log that the start-up rule had left out won a later election

**Found by.** a test of the suite, which failed once while a model reworked the rescue.

**How it showed.** Five nodes never became ready. Two said that their ledgers were damaged, and two others got no answer from their own members. The logs showed that one member had become leader in term 5 with a log that lacked nine entries committed in term 4.

**Cause.** That member had been promoted and had not noted it, so the rule left its log out as a learner's. It had led term 5 with two nodes that then came back with old disks. Three others started without it, in term 4. It then passed the barrier and kept its log, whose later term beat theirs.

**Fix.** A node that thinks itself a learner, and finds that etcd gave it a vote, gives up its log. No answer ever rested on it.

**Test.** `test_nothing_rests_on_a_member_that_has_yet_to_hear_that_it_votes`, in `tests/storage/test_sound_nodes.py`, now also requires that.

**Cost.** Such a node copies the ledger once more.

**Tries that failed.** The first guess was that the change in hand had caused it. The first added check, that the log is set aside at all, passed without the fix: the member gave it up after a minute of not catching up.

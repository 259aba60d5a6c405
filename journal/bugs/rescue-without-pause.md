# A rescue could end with no pause

**Found by** a model testing backup, restore and rescue.

**How it showed.** Two of three disks were lost, and one emptied node came up while `declare-lost` ran. The command exited with 0, nothing was paused, and version 3 was published twice with different weights.

**Cause.** The command chose between "a minority is gone" and "the ledger may go back" from one survey, and told the nodes after a second. An empty node that appeared between the two voted under the first choice.

**Fix.** The command no longer chooses. The empty node knows that its vote can take the ledger back, and has every member mark the ledger before it serves: see [the rescue's design](../rescue-as-a-fact.md). The command waits for the ledger and acts on the mark.

**Test.** `test_a_rescue_that_is_cut_short_serves_nothing_until_it_is_finished` in `tests/operator/test_rescue.py`, which fails when the node makes no announcement.

**Cost.** `declare-lost` of a minority now waits for the ledger to start, where it used to return at once.

**Tries and wrong guesses.** Reading the word itself as the sign of a rescue, whenever it names a majority, is not enough. With one sound disk and two empty ones, naming one of the two starts the ledger.

# Stand-ins weakened the chaos checker

**Found by** a model reading the checker's changes, after the last run of the tests.

**How it showed.** It did not. Three faults could have passed a masked chaos run:

| Fault | Why it passed | Now |
|---|---|---|
| An empty masked round opens a period that forgets what was spent | The early return for a round that pays nothing skipped the whole account. | Only the count of rounds and the freshness of the noise are skipped. |
| A bucket's range is too narrow for its stand-ins | The limit fell from 4.5σ to 4.5·sqrt(2/n) for any n draws without a parent, and shrank the room for the phones too. A first round of stand-ins has no parents even if its terms foresaw them. | The range must hold 4.5σ of all the draws. The one exception is the documented one: the maker's holder answered when the terms were drawn up, and gave the last noise that reached the weights. The range must then hold 4.5σ of the phones and two draws. |
| Strangers stand in | Any five different names counted. | They must be holders of listed makers. |

**Cause.** The checker was changed to let a new feature pass, with no planted case for what it then let through.

**Fix.** As above. The record now has the holders that answered for each set of terms. That is the leader's input, so the checker does not rest on the leader's decision. An offer's date could not tell, since rounds there last under a second and clocks jump.

**Test.** Three in `tests/chaos/test_checker.py`, which falsify the record of a real run. Each failed on the old checker.

`chaos --masked --seconds 45` then passed on seed 71301, and with `--private` on 71302. A scratch copy that used stand-ins for one maker in three rounds of five passed on 71303, with 130 such draws in 38 versions.

**Cost.** None to the servers.

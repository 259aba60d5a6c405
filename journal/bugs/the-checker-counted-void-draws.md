# The chaos checker counted void draws

**Found by** `layerfold chaos --masked --private --seed 70102`, in the last check of 0.7.0.

**How it showed.** "A holder took one draw of its noise back twice at one place". The record had no share under the first draw's terms, and no note of any vote, so that run cannot be settled.

**Cause.** The rule was wrong. After [a round that opens nothing](../holders-noise.md#a-round-that-opens-nothing), the next round has the same place and takes the same draw back, by design. The checker would raise this alarm after every such round.
A model that tested the rule found that [old keys could make the leak real](void-draws-under-old-offers-gave-away-noise.md). That is fixed in the holder.

**Fix.** Holders now note their votes in the record. The checker leaves a draw out only if it finds enough unbroken votes for the plan with no bucket, under that draw's terms. It counts them itself, and takes no holder's word that a draw is void.
It also has a new alarm, for any share that is given under such terms.

**Test.** `tests/privacy/test_void_draws.py`.

**Cost.** None.

## Beside 0.7.0

The alarm came again in `python -m tests.upgrade_drill FOLDER --masked --private --seed 5 --seconds 120`. No share was given under the first draw's terms. The record has six votes for the plan with no bucket, five of them unbroken, and the checker needs seven.
Holders of 0.7.0 note no votes, so the other three may have voted unseen. That would make it a false alarm. The record cannot show whether they did.

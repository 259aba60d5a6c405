# An upgrade could strand a thin masked round's receipts

**Found by** a model testing the new masks.

**How it showed.** A masked round of 0.5.0 had 27 receipts, under Q. After the upgrade, updated apps were not invited, and `end-round` applied none of the 27, in 2 runs of 2. With bodies of 0.5.0 it filled, and 120 of 120 were applied.

**Cause.** A phone is invited only if it knows the terms' own format, and new apps refuse the old one. An outdated round ends by itself only if it is empty.

**Fix.** `install --restart` refuses an upgrade while a masked round that is not sealed has receipts under another format of terms. It looks once before it stops anything, and again once the aggregators are down, since a receipt can come in between. If the second look finds one, it starts them again. An upgrade that keeps the format is not held up, since a needless refusal would push operators to `end-round`.

**What cannot be fixed.** Once such a round has been upgraded by other means, only old apps can finish it.

| Way to finish it | Why not |
|---|---|
| New apps mask in the old format | Under those terms an operator can hush chosen phones, and so read one update. That is why the format changed. |
| Apply the 27 as they are | A layer would change below Q, and a bucket under ten phones would be opened. |
| Draw new terms for the same round | Key holders agree to one plan for a round, which is what keeps an operator from subtracting two sums. A bucket cannot mix the two formats, so the old buckets would stay too small. |
| Carry the 27 to the next round | They were trained on the version before, and their receipts name this round. |

None of these was built. The round stays open, and `end-round` [asks](ending-a-round-dropped-updates-unasked.md) before it gives the updates up.

**Test.** `tests/operator/test_stranded.py`. `tests/known_issues/scripts/upgrades/upgraded_round.py` shows the limit.

**Cost.** An upgrade needs the ledger to answer, or every server to be stopped already.

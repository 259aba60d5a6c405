# An upgrade noised a round's scores twice

**Found by.** A model testing upgrades, before the release.

**How it showed.** 0.4.0 stored a private round's scores, and was killed before it published. The new release closed the same round. The disks had then held two means of the same 80 losses, 2.958 and 3.029, and one was paid for.

**Cause.** The noise is keyed by the sums, so that a redo gives the same answer and other sums never share noise. [Word scores](../whole-words.md#under-privacy) changed the rows, and so the sums. We had checked that old reports still open, and not that a redo across releases is still a redo.

**Fix.** The transaction that raises the ledger's format notes whether the round was sealed. If so, a private round noises no scores, and hands the trends on. No release sums up scores before the seal, and the transaction is guarded by the round, so no seal slips in between.
The layers need no such rule: their totals are integers, and their noise has the same key in both releases. In the same run, the new release stored no weights or state that 0.4.0 had not.

| Other option | Why it lost |
|---|---|
| An upgrade step: stop in an open round | A leak must not depend on the operator. |
| Keep 0.4.0's rows for that round | Code for one round, which must match to the last bit or leak again. |
| Publish the old file, if there is one | It may be on a node that is down, so not finding it proves nothing. |
| No scores for any round that spans an upgrade | Needs no new field, but nearly every upgrade would lose a point. |

**Test.** `test_a_round_that_an_earlier_release_sealed_gets_no_second_noised_scores` in `tests/simulation/test_privacy.py`.

**Cost.** One point of each maker's curve, when the servers are stopped in the seconds of a close. Its part of the budget is still counted.

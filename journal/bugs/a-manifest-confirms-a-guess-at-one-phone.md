# A manifest confirmed a guess at one phone

**Found by.** A model running other testers' leads.

**How it shows.** With no budget, one phone was alone on a layer, which stayed below Q. A rival's phone trained on 64 guesses at one token, and found the right one by the manifest's `total_hash`.

**Cause.** That hash lets whoever has the updates check the total, and a right guess is the update.

**Tries.** [This script](../experiments/guess_at_a_lone_phone.py) runs them on a real cluster, with Q = 3.

| Way | Result |
|---|---|
| The phone zeroes 32 values at secret places | No guess has the same values any more, in 4 runs of 4. But it protects no old app, and training again after a crash would give other bytes. |
| No hash below Q | It stops that reader by construction, and was not built. Nobody could then check that an update to such a layer was counted once, which the manual promises. |
| Either, against a rival that adds Q - 1 phones which send zeros | It needs no hash. The published step was most like the right guess in 3 runs of 3. |

So both would stop only a reader that cannot enrol Q - 1 phones, and any maker can. Neither was kept. A budget is what protects a phone from other phones.

**Fix.** A layer below Q states no `total_hash`. Its `keyed_hash` is of that hash and the digests of all the round's receipts, which auditors have and no phone can guess. Signatures were the first idea, but they change with the cluster's key.

**Test.** `tests/trust/test_lone_phone.py`. The simulation, the chaos checker and the audit recompute the new hash.

**Cost.** Every auditor's program needs two more lines. As the table shows, only a budget stops a rival with Q - 1 phones.

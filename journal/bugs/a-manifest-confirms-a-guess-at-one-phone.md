# A manifest confirms a guess at one phone (open)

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
Left to try, for a reader with one phone: hash a layer below Q together with its receipts' signatures, which auditors have and others cannot guess. That changes every auditor's program.

**Test.** `tests/known_issues/scripts/privacy/manifest_confirms_a_guess_at_one_phone.py`, an expected failure.

# Whose word counts, among backups

**The problem.** A restore took its safeguards from the backup with the highest number. A rescue takes its number from the clock, so one timed backup of a cluster that had gone back [overruled a later one](bugs/a-rescued-clusters-backup-undid-safeguards.md). Pruning had a second, shorter list of what matters, and the two had drifted apart.

**The decision.** `operator/backup_history.py` has one rule, and restore and pruning both ask it. Each safeguard is a *level*: a function from a backup to how strict it is. A backup's level is overruled only by:

| A backup that | Known from |
|---|---|
| Descends from it | `lost_rounds`. A fork in the very round of the earlier backup does not count, since the old disk may be from before it. |
| Follows a restore that heeded it | The names in `restored/NUMBER`. With a read-only folder there is no such note, and the stricter wins. |
| Came later, and is as strict in that respect | Its number, its count and its date must all be later. From there on the operator loosens knowingly. |

The strictest that is not overruled counts. Pruning keeps as many backups as it takes for every level to come out as it does with all. "This version is pinned or released" is one more level, which decides whether its last copy stays.

| Weighed and not built | Why not |
|---|---|
| The strictest of all backups | An operator could never raise a budget or end a hold. |
| Descent alone | A restore of the newest backup forks in that backup's own round. So that backup would stay for good, and undo every later raise. |
| Judge whole backups, and not each safeguard | One forgotten hold would keep a backup standing, and it would then "revoke" every key added since. |
| Date each change in the config | It is exact, but needs a new field for each safeguard, says nothing of the backups that exist, and rests on clocks across a rescue. |

**What it costs.** A key that only one line of history has counts as revoked, though it may just be newer than the old disk. `restore` names it.
A folder that is put back from a snapshot repeats its counts, so a count is now at least the date in milliseconds. If the clock is set back as well, two backups of one round can still be taken in the wrong order.

## A later format

Every index has a `safeguards` field, whose shape is fixed in `backup_safeguards.py`. My first plan was a new record. But that shape can be an index of 0.7.0 with most fields left out, so the rules need no second reader, and 0.7.0 itself can heed it if it stands in a file of its own. It names one file that does not exist, so no release restores it. That second file is written only while the folder has a backup that 0.7.0 could restore. It is also all that stays of a model whose last backup was given up.

## What no rule can do

A rescue sees only disks, and a restore only backups. If none of them is from after a change, nothing can know of it. Two histories, one with the change and one without, then leave the same bytes. Only asking about every safeguard after every loss would cover that, and an answer that is always demanded is soon always given. `resume` asks about masks when there is any trace of a key holder.

**Checked by** `tests/simulation/test_backup_histories.py`, whose judge knows when each thing was really said. Of its first 120 seeds seven failed, all by mistakes of the test: threads of a cut command ran on, and an upgrade began with no backup. Of 100 more, one failed because the simulated nodes sweep declarations. All eight that CI plays fail on 0.7.0.
The older test of long histories took the last budget for granted, and failed on three seeds of eight. Its operator now checks that a stricter one comes from another line, and loosens it again.

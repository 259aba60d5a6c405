# Pruning backups

**The problem.** Nothing ever took weights out of a folder of backups. Under `retention --versions 2` a node stayed between 19 and 37 MB, while the folder gained 11 MB with each backup, and the sixth filled a disk of 64 MB. At the customer's 78 GB a day, the chart's 500 GiB would last about a week (computed). Backups share their files, so an operator could not safely delete any.

**The decision.** `backup --keep N` and `--keep-days D` remove older indexes once the new backup is whole, and then every file that no index names. Pruning only unlinks, so it needs no free space. It syncs the removal of indexes before it removes any file, so a kill leaves whole backups and some files for the next run. The chart keeps eight.

On a full disk, `backup` prunes first and tries again. It then reads the newest backup whole, or an older one if that has rotted, and keeps that one. An operator's limits hold, with the new backup counted. With no limits, the oldest go, one, two, four and so on at each try, but two always stay. With this, all 15 backups of the case above fitted.

## What a restore takes from old backups

A restore reads every index in the folder, and comes back as strict as the strictest. Deleting by age alone would undo that in two cases, so two kinds of backup stay beyond the limits, and `backup` names them.

| It stays if | Why |
|---|---|
| It is the last that has some model whole, and nobody has deleted that model | Storage may have lost a file since, or a rescue the whole model. Eight more backups would then have pushed out the only copy. |
| It shows more than the kept ones do: spending, a higher number, a hold on a deleted model's name, or that a kept backup's key was replaced | A rescue takes a cluster back, so a later backup can know less than an earlier one. |

On one line of history the newest backup knows all that the earlier ones did, so neither rule keeps anything. An index that cannot be read stops all pruning, since it may name any file.
The list has since grown by released versions and every safeguard, [under one rule](whose-word-counts.md).

| Weighed and not built | Why not |
|---|---|
| A default of `--keep` on the command | The first backup after an upgrade would delete an archive that the operator had been promised. |
| No pruning unless asked | The folder then ends in a full disk, and the backups that matter most, the newest, are the ones that fail. |
| Prune to N - 1 before every backup | A run that then fails leaves one backup fewer, for nothing. It is done only once the disk has proved full. |
| Keep a stub of every index as evidence | It grows for ever, and every stub holds the signing keys of its day. |
| Count references to each file | The counts need writes, which a full disk refuses, and a kill can leave them wrong. Listing the kept indexes is quick beside reading their files, which each backup does. |
| A default of `--versions` in the chart | A restore would bring back fewer versions than the cluster kept. The cluster's retention bounds a backup already. |

**Cost.** On a full disk, the files of a try that failed are copied again. If something else fills the disk, a folder with no limits shrinks to two backups, with a warning. Pruning was not timed.

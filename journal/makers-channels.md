# A channel for each maker

## The problem

A model trying the product as a new customer ran `release 12`, and it went to all nine makers. None could hold it back. It then began a trial for one maker, and that ended another's.
Rivals will not let an operator, or each other, decide what their keyboards run.

## Options

| Option | Verdict |
|---|---|
| Several trials in the operator's record | It ends the second complaint and not the first. |
| Makers' parts inside the operator's record, under its one number | The least code. But `promote` and `rollback` name the number that the operator looked at, and every command names a mark that this record moves. A maker that changed its channel twice a second could keep the operator from ever rolling back. |
| A ledger key for each maker | Retention must compare every key that protects a version, also those that do not exist yet. |
| **One record of all channels, each a `Shipping` of its own, and a list of commands for each maker** | Chosen. Trials, promotions, rollbacks, 8 bits and the doubt after a restore are the operator's code, unchanged. |

**A phone's number** must never fall, also when its maker begins or ceases to follow. It is the operator's number plus the channel's, and a channel keeps its number while it follows.

**Holding copies what is in force, trial included.** We first meant it to copy only the release. But then `hold` would have moved the trial's phones, and `rollback` by a maker that follows would have skipped the trial that it wanted to leave.

**A new role, `shipper`.** A maker's token could only read, and makers may have given such tokens to dashboards. With this change it also goes into a browser. So it still only reads.

**What a restore cannot know.** A hold that began after the backup is lost, as a revoked key is. Putting every maker on hold would be safe, but a maker that never set anything would then get no release until somebody told it why.
Nothing ships after a restore until the operator releases, and `restore` says to ask the makers first.

The operator can still add a key for any maker, and so act as it. That shows in the maker's list of keys, and is the way to take a harmful version off the phones of a maker that does not answer.

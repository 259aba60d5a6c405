# Verdicts by content

**The problem.** A comparison's result lay in the files of one round of one model, and `release` followed `adopt` one step to find it. Five scripts shipped weights that had been found worse, unasked: through a copy, through two, as a checkpoint's version 0, after the experiment's retention, and after its deletion.

**The decision.** The ledger has `verdict/WEIGHTS/MODEL`, which belongs to the cluster. It holds that model's results that still speak against those weights: each maker's last word on each pair, eight results at most. `release` reads the keys under one hash, and needs no family tree.

Each model notes the round up to which its results have been copied there. One function catches up from that note, and is called by whatever reads verdicts or destroys their source: `release`, retention, `models delete`, `backup`, and a rescue that gives a model up. A backup holds the keys, and an older backup is restored with the newest one's.

| Weighed and not built | Why not |
|---|---|
| Have `init --from` bring verdicts along, as `adopt` did | A verdict that comes after the copy is still lost. |
| Search every model at each `release` | It reads a year of entries for each, and finds nothing of a deleted one. |
| Write the verdict in the publishing transaction | Upgrades, rescues and older backups would still need to catch up, so there would be two mechanisms. A close would also gain two reads that can fail. |
| Heed every result | All languages may begin with one checkpoint, and each beats it. The first `release 0` of every other would then ask. That one case is passed over, unless the winner is this model's release, or version 0 was the candidate. |
| Hide a result from a token that is not for its model | Such an operator would ship unasked. It learns that there was harm, without the model, the rival or any figure. |

**Cost.** `release` asks in more cases: also when another model has beaten these very weights with a later version. It makes two or three more reads of the ledger, and fails if some model's unfiled result is out of reach. Retention waits in the same case. None of this was timed.
The keys are never deleted, since weights can come back from any export. By estimate that is 1 to 3 kB for each comparison that found harm.

Release 0.5.0 did not note which weights a guest had. Its verdicts against a guest still hold only in the model that compared it.

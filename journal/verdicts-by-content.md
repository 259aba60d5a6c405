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

## Weights are known by their tensors

At first weights were known by the hashes of their files, and by a note in an export for other layouts. Two fixes to that note each left [a case open](bugs/a-verdict-missed-the-same-tensors.md), because the note is lost whenever another program saves the file, and two models that load one checkpoint never had one.

Now each file that a version ships lists a hash of each of its tensors, with 16-bit floats widened first. The hash of all names and those hashes is the same in any layout, and needs only the manifest. A verdict is filed under it, under the files' hash and under an export's notes, and `release` looks under all three. The files' hash keeps the verdicts of 0.6.0 in force. The notes still tie a rounded export to its source.

| Weighed and not built | Why not |
|---|---|
| Only file a verdict under every old name | It mends the case that was seen, and not two layouts of one checkpoint. |
| Hash the tensors only in `init` | A trained version would have no such hash, so its export would be unknown once the note is lost. |
| Read the weights when a verdict is filed or sought | It would cover the models of 0.6.0 too. But `release` would have an aggregator read a whole model, within its memory budget, and would fail on weights that retention has deleted. |
| One sum of the tensors' hashes for each file | It is smaller, but it is a hash of our own making. |
| Leave the tensors' names out | It would outlast a renaming, but two models whose equal blocks were trained in different places would count as the same. |

**Cost.** Hashing a Tallow layer took 2.5 and 2.9 ms of a core, in two medians of nine on shared cores. That is a tenth of encoding its files (23 and 30 ms with the hash), and about 0.07 core-seconds a round.

**Models that 0.6.0 loaded.** Their files list no hashes of tensors, and a frozen file is never written again. So when `init` adds a model, it works out which files its weights would have in each such layout of the cluster, and notes those as an export would. Hashing the old files in the first close after the upgrade was the other way. It would have missed every verdict and version from before the upgrade. The results that 0.6.0 filed under one name are filed once more under all, by the catching up that a restore already needs.

If 0.6.0 loaded both, `release` does the same on the operator's machine, and hands the aggregator those identities. It downloads the version only if that lacks hashes and such another layout exists, and otherwise costs two more calls, or two for each model. An aggregator of 0.7.0 ignores them. The test is `test_harm_is_heeded_between_two_models_that_list_no_hashes`.

**What is left.** A model that 0.6.0 loaded, and that has been deleted, leaves only a hash of its files. Its layout went with it, and there are too many ways to group tensors to try them all. So with no export's note, its verdicts are not tied to a model that came after the deletion, or that 0.6.0 loaded too. A token that does not allow the other model cannot read its layout either.

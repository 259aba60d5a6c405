# Operating several models

## The problem

[Scopes](model-scopes.md) gave each model its own records, with its own copy of the makers and the keys. No command could add one. `makers revoke` and `keys replace` wrote the first model alone,
so a revoked key would have gone on working in every other. An experiment had no way back into production, and each model's privacy account knew nothing of the others.

## A command that names no model

| Option | Verdict |
|---|---|
| It means the first model, as it does for phones | The first model is usually production. `release 40`, meant for an experiment, would ship production's version 40, and `retention` would delete its weights. No. |
| A default in the operator's settings | The same slip, moved into a file that nobody is looking at. No. |
| **A change is refused, and the names are listed. A look shows the first model.** | Scripts stop at the second model, loudly and with nothing changed. Chosen. |

`pause` is the exception: whoever types it in a hurry means everything, and it does no harm. `resume` needs `--all`, since it would wake an experiment that was paused to save its budget.
An empty `--name`, as from an unset shell variable, is an error. The check is the command's and not the server's, because on the wire no name must go on meaning the first model.

## What all share, in one transaction

etcd takes 128 guards, 128 writes and 1.5 MiB a call. Each change reads the list of models and then every model's records, and guards on the list. Adding a model guards on the first model's config, secrets and seal,
and writes the list again. So whichever of the two lands second fails its guard, and tries again.

| Change | For 60 models | If it does not fit |
|---|---|---|
| Makers, holders, the operator's key, `pause` | 61 guards and 60 writes, and the command's own | It always does. A key or a model is refused if all configs together would pass 1 MiB, so a revocation has room. |
| `keys endorse`, `keys replace` | 121 guards and 60 writes | See below. |
| `replace-seal-key`, the word to `resume`, `nodes forget` | Up to 11 writes a model | All are judged first, and then written one by one, the first model last. Running it again finishes it. |

We had counted operations and forgotten bytes. Each retired key lists every model's last round in the keyring, and each model holds the keyring, so the size grows with the square of the models.
With 60 models and 14 replacements the secrets had 1.39 MB. Replacing the keys in batches would be wrong: a model that had not had its turn could sign a later round than the keyring allows the old key.
So the keys still change at once, and only the copies of the keyring follow. Until its copy lands, a model's phones refuse it and try again.

After a restore, each model has its own gaps in which the old key may have been replaced. The keyring has one list, so a model's entries are matched in order against those that are there, and the rest are appended.
A backup copies the first model last, so every restored model takes its makers. A backup during which the keyring changed is refused.

## Another model's version

Phones of one model must score another's weights, and one model must publish them. The plan was to serve the other model's files in place. Reading the code showed what that meets.

| | In place | As a copy |
|---|---|---|
| Both versions are number 3 | A phone's report is keyed by the number, so it cannot hold both. | The copy gets another number. |
| File caches, sealed files, signing after a change of keys | Each learns of a second scope. | Unchanged, but for one condition in the notary. |
| Retention or deletion in the other model | Each must read, and guard on, every other model's config. | Nothing to know. |
| Cost | No bytes | One version through the operator's machine, and on the disks for a round or two. |

`adopt` and `init --from` need the copy anyway, so it won. Its files are named for a round that is not published yet, which no node sweeps, and they go by the usual rule afterwards.
If that round ends during the copying, the command copies again. No node repairs files that no version lists, so the close tops them up, and publishes without them if they are gone.

Our first guess was to give a compared copy the round's own number. But a phone of 0.4.0 notes every manifest that it reads as seen, and would then refuse the model's real latest version.
So the copy is version 0, or 1 if the other side is 0, of a model that does not exist. One case is left: against version 0 in round 1, such a phone waits for version 1 before it checks in again.
Phones of 0.4.0 then compared such a copy against a real cluster, and still took its latest version.
The verdict is filed with the model's own side, and passes to whichever version adopts the guest.

The first `adopt` reused `revert`, which takes only the layers, because one model's frozen tensors never change. Between two models of one layout it published one's layers on the other's embeddings.
Every test had passed, since each experiment began from its parent. Reading the code again found it, and both commands now take the frozen file too.

## One privacy account

Zero-concentrated privacy adds up over models. The trouble is shared history.

| Rule for a version with two parents | Verdict |
|---|---|
| Add their accounts | Sound, but each experiment that is adopted doubles production's past. |
| Take the larger | Unsound: both trained after they parted. |
| **Keep a part for each model's own rounds, take the larger of each part, and add the parts** | Two versions always hold the first so many rounds of a model, so the larger covers both. Adopting twice costs nothing more. Chosen. |

An adoption that raises the account ends the period, whose plan would otherwise write the old total over it in the next round. It is refused if it would pass the budget that invitations have promised.
We assumed that the round which it ends costs nothing. A test showed rho 0.358 where 0.267 was expected: on a trial cluster, which has no least number of phones, that round is paid for. The check now counts it.

A token allows names, so the worst case adds up by name, and takes the dearest few. For the same reason a name that is used again begins with what it spent. A new name does get a new budget,
since a new language needs one, and `init` says that it adds to the rest. The list of models keeps what deleted ones spent, and every backup in a folder adds to what a restore remembers.
After a loss nobody knows how wide a token has been, so every model counts from then on. What it cannot know is a maker that moves a phone from one narrow token to another. `status` gives the total over all models for that.

## A ledger that predates a model

Nodes keep a scope that the ledger does not know, but nothing told the operator. Rebuilding the model would mean inventing its settings, its ticket key and its releases.
So the rescue lists it as lost, under the name in its manifests, and `init --from` reads it from the disks. Its receipts are no longer known, and its whole budget counts as spent.

## Metrics without waking a model

A scrape builds each other model's status from its last poll, and keeps it for up to a minute while nothing in it changes. We scraped both aggregators of a cluster of 32 idle models and three storage nodes every 15 s,
for a minute each way, twice in turn. The machine was busy, so the figures are rough.

| Scrape | Cores, all servers | Slowest answer | Models still dozing |
|---|---|---|---|
| None | 0.053, and 0.076 with the first model still awake | | 32 and 31 |
| The first model | 0.086 and 0.071 | 0.15 s | 31 |
| All 32 | 0.099 and 0.111 | 0.36 s | 31 |

A model that a server cannot read at all has no status, and so would have raised no alert. It is reported as stalled.

## Two real models

`benchmarks/two_models.py` has 20 phones of two makers offer distilgpt2, on Python's manual, and pythia-70m, masked, on Python's library. There are two aggregators, three key holders and one storage node, with TLS.
We ran it once, in 13 minutes on two cores. Production's rate is set low on purpose, so that the experiment has something to beat. It shows the path, and says little about learning.

| Model | Rounds | Held-out loss |
|---|---|---|
| `prose`, at a rate of 0.2 | 3 | 3.4257 to 3.4223 |
| `bolder`, from `prose:1`, at a rate of 1 | 2 | to 3.4183 |
| `code`, masked | 3 | 2.4889 to 2.4656 |

The phones of `prose` found `bolder:2` better than version 3 by 0.0058 ± 0.0014 and 0.0065 ± 0.0013. `init --from` took 3.0 s, `compare` 1.5 s and `adopt` 4.5 s.
After the experiment was deleted, one maker's phone downloaded its weights to the bit, and the other maker's, which held, was still given version 0.

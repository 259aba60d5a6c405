# A scope for each model

## The problem

A keyboard has a model for each language, and a cluster held one. 51 source files named the ledger's keys directly, and a blob's name said only its
version and its hash. Two models on the same nodes would both have had a `live/round` and a `v3-manifest`, and each node's sweep would have deleted the
other model's files as garbage of a version that its ledger does not list. The ledger's format was changing anyway, for [receipts in columns](receipts-in-columns.md),
so the scope went into the same format, before any command could add a model.

## Options

| Option | What it costs | Verdict |
|---|---|---|
| A cluster for each model | No code. An idle cluster takes 0.08 of a core and 660 MB, and each has its own keys, makers, backups and address. | The way until now. 32 models are 160 processes. |
| Pass a model to every function that names a key or a blob | Every one of those 51 files, and every test that calls them. A forgotten argument reads the wrong model in silence. | No. |
| Move the first model under a prefix too | One rule for all. But every stored key and every file on every disk would have to be renamed in an upgrade, and a manifest names its files. | No. |
| The kind first in a key, as `live/round/SCOPE` | One span reads every model's round. But `live/` is read as one span, so one model's poll would read all the others'. | No. |
| **A prefix, added by a wrapper round `Ledger` and `Blobs`, and none for the first model** | About 100 lines. Aggregators, `init`, backup and the rescue run on a scope unchanged. | Chosen. |

Seven keys are the cluster's: the list of nodes and its last change, the rescue's mark and ids, nodes' starts, the last backup and the list of models.

**Each scope has its own config and secrets.** We first meant to split makers and keys out into shared records, since models share them. But `Secrets` also
holds the rounds in which each retired key signed and the rounds that were lost, and those are one model's numbers. A close guards on `Config`, and that guard is what makes a revoked
maker final. With a copy in each scope a model's view stays one read, and every guard stays as it was. The price falls on the operator's changes, which must
write every scope in one transaction. That is one reason for the limit of 60 models: etcd takes 128 operations a call.

## On the disks

A scope goes into a blob's name just before its hash, as `v3-weights_SCOPE.HASH`, and only on the way to storage. Manifests and phones keep the plain name.
The strict parser of names refuses the scoped form, so an aggregator cannot be asked for another model's file.

| Layout | Verdict |
|---|---|
| All models' version 3 in the folder `v3/` | No change to the disk's code. But one model's sweep removes a folder when it is empty, while another model is between its `mkdir` and its `rename`. That would show as a failed disk. |
| **`v3_SCOPE/`, and one `sums/` for all** | A model's files can be measured and deleted by folder. |

A node keeps a *shelf* for each model: its catalogue, its wants and its renewals. One read of the ledger has the news of all of them, and only a shelf with news takes a turn.
A poll for each model would have been about 4 ms a second for each, against an aim of 2 ms for a whole idle model. That is an estimate, not a measurement.

## What may be swept

The obvious rule, "sweep a scope that the ledger does not list", loses data. A rescue can bring back a ledger from before a model was added, and the nodes would then delete
the only copies of it. So a deletion leaves a tombstone, and nodes sweep only scopes that have one. Scopes are random and never used again, so a late
write or a repeated deletion cannot touch a newer model of the same name.

The reverse also happens: a rescued ledger lists a model that was deleted since, and its files are gone. For the first model "no whole version" stops a rescue, since
a backup is then the way. For any other it would have stopped every model. Such a model is now set aside as lost, with its files kept, and the rescue goes on.

## Rescue, backup and restore

All three take the other models first and the first model last, so the step that always ended them still does. A rescue notes its id in each scope that it has finished, since
a second pass would count as a second loss in that model's privacy account. The transaction that marks a rescue fences the members of every scope.
A backup of another model is a whole backup in a folder of its own, which the first model's index names.

`tests/storage/test_scopes.py` runs two real aggregators on two scopes of three real nodes, with the same round numbers and phones in both. It empties every disk in turn under open rounds,
deletes a model beside an unknown scope, retires the node with a last sound copy, restores, and rescues.

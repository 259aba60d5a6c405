# Upgrading one server at a time

## The problem

Every upgrade up to 0.7.0 stopped every server, and had no way back. The next release does not exist yet, but half of its upgrade runs in this one: 0.7.0 is the *old* side, and cannot be mended later.
So the question is what the old side must already do. [The shape](ledger-format-7.md) was agreed earlier.

## The design

One key, `format`, holds the format that servers may write. Two rules then keep every field:

1. **A new release writes and sends nothing new until that key allows it.** That is the next release's duty.
2. **An old release can read nothing once the key is beyond it.** Every read of the ledger also fetches the key, in the same call (`storage/ledger_format.py`).

A program can only drop a field by reading a record and writing it back. By the first rule, a read before the finish finds no new field, and the write's guard fails if the record has changed since. By the second, there is no read after it. No clock and no list of servers has a part in this.
So the checks of `upgrade finish` only spare servers. If it misses one, that server exits.

| Who | What 0.7.0 does |
|---|---|
| An aggregator | States its release as it joins the first model. As the leader, it gives the next round the allowed format inside `publish`. It exits at a later format. |
| A node | States its release, and notes the format on its disk. At a later one it exits, and that disk refuses the old program before etcd starts. It asks its fellows as it starts, so a node whose vote was suspended does not ask for it back first. |
| A key holder | States its release in its greeting. It already refuses terms and files of a later format. |
| A command | Reads through the same check. That covers `backup`, `nodes add` and the others that never look at a round. |
| A backup | States its ledger's format, and an earlier release refuses it. A restore takes the highest in the folder, so restoring finishes no upgrade. |
| A rescue | Takes the highest format that a node has noted or a manifest states. If no disk that is left has seen the finish, nothing of the new format is left either, and the operator finishes again. |

## Options

| Question | Option | Verdict |
|---|---|---|
| Where the old side checks | In `decode_round`, as before | No. A paused model keeps its old round for ever, while its config may gain a field. And a returning node rewrote `live/storage` before it had read any round. |
| | In each model's config | No. It would have come with backups for nothing, but nodes and their commands read no config. |
| | A guard on each write | No. A backup only reads, and would have dropped fields all the same. |
| | **One more key in each read** | Chosen. It adds no call, unless a read is already at etcd's limit of 128 operations. |
| Who lists the aggregators | `server/NAME`, as planned | No. It would need its own expiry, and nothing rests on the list. Every aggregator joins the first model, even a paused or broken one. One that cannot is listed as absent, so `finish` asks about it. |
| | Each model's members | Built first. It made every idle poll 3.8% larger, which the pinned costs caught. |
| A node that is too old | It stays up and says so | No. The start-up rule and the suspension of votes are modelled for nodes that are silent or take part, and this is neither. |
| | It exits | Not enough. systemd would start it every 2 s, and each time it would join etcd. |
| | **It notes the format, and then exits** | Chosen. |
| A silent server at the finish | Refuse | No. One dead host would block the upgrade until it is retired. |
| | **Name it and ask** | Chosen. |
| An old key holder at the finish | Go on without it | No. The step is final, and masked rounds could then wait for makers. The operator can take its seat away. |
| An unfinished upgrade in `status` | A warning | No. Trying a release for days is the point, and one lasting warning would hide all others from the alert. It is a line of its own. |
| The program on a host | Install in place, while its servers are stopped | No. That takes minutes of compiling with one node short, and a failed `pip` leaves the host down. |
| | **A folder for each checkout, and a link** | Chosen. All hosts build before any stops, and going back builds nothing. |
| The chart | `RollingUpdate` | Each server is a StatefulSet of its own, so all would restart at once. |
| | A script for the operator | `helm rollback` would not run it, nor would a tool that applies charts. |
| | **A hook that evicts outdated pods** | Chosen. It needs an account that may list, evict and delete pods. A rollback runs the *old* chart's hook, which is why it is in 0.7.0. |

`install`, the hook and the fault test share one rule, in `operator/rolling.py`. Servers that are not ready go first, or a broken new release would block its own rollback.

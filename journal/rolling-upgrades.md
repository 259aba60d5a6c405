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
| A key holder | States its release in its greeting. It refuses terms and files of a later format, and now looks at a file's format before it touches a table. |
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

## The next release's duty

The first rule is the easy one to break, by adding a field with an ordinary default. So `make fixtures` notes every stored and sent field at a release, and `tests/test_formats.py` holds later code against that.
It fails for a field that is removed, retyped or newly required, and for a new stored one that is written when it is unset. It cannot see a field that is *set* too early, or a new kind of message. [CONTRIBUTING.md](../CONTRIBUTING.md#changing-a-format) has the rules.
Until 0.7.0 is released there is no such note, so only the test's planted cases have run.

## The made-up release

`sim/chaos/next_release.py` is this program with format 8, in which Q moves to a new field and the old field says 1. A program that passed over the new field would step layers below their quorum, which the checker finds by promise 3.
The planted bug `early_format` writes that field before the finish. The run then goes back, and the checker reports `quorum`.

It changes only ledger records. It has no new arithmetic, terms, blobs or messages, so no run shows those beside old ones.

## Waits

All runs were on three cores of a shared Xeon, on loopback, and each is a single run.

[`rolling_waits.py`](experiments/rolling_waits.py) has the servers' default settings, TLS, three aggregators, and the Python client at 12 phones a second. It goes forward, back and forward, and finishes. Every receipt was in its round's list once.

| Cluster | Receipts | One pass over the servers | Longest upload in the calm before | Longest during the upgrade |
|---|---|---|---|---|
| One model | 912 | 13 to 14 s | 1.6 s | 1.8 s |
| Six placed models | 1,052 | 16 to 21 s | 1.6 s | 3.3 s |
| Masked, with five holders | 1,171 | 20 to 36 s | 1.8 s | 3.2 s |
| Five nodes, one suspended throughout. It returns after the finish. | 1,091 | 18 to 20 s | 2.2 s | 1.8 s |

The floor is the commit interval of 1.5 s. The masked run shared its cores with tests, and its checkout was rebased under it.

`layerfold chaos --upgrade` has rounds of a second, hostile phones, and totals that are recomputed to the bit. No run broke a promise or stalled.

| Seed | Options | Receipts | Other faults | One phone's longest wait |
|---|---|---|---|---|
| 7700 | `--seconds 0` | 1,513 | 0 | 1.9 s |
| 7701 | `--seconds 0 --models 5` | 10,611 | 0 | **10.9 s** |
| 7701 | The same, on later code | 8,865 | 0 | 5.9 s |
| 7708 | `--seconds 0 --models 5` | 10,634 | 0 | 6.5 s |
| 7702 | `--seconds 0 --masked` | 2,231 | A rescue and a restore, after the finish | 1.4 s |
| 7709 | `--seconds 0 --masked --models 4` | 6,609 | The same | 5.8 s |
| 7703 | `--seconds 90` | 3,306 | 24 | 7.3 s |
| 7704 | `--seconds 120`, five nodes | 2,438 | 23 | 6.6 s |
| 7705 | `--seconds 90 --models 4` | 7,743 | 17 | 20.9 s |
| 7706 | `--seconds 90 --masked --private` | 1,922 | 22 | 7.9 s |
| 7707 | `--seconds 100`, four nodes | 4,504 | 20 | 9.8 s |

The waits of the last five include the faults' own. Those of 7705 had a restart of every server, and a dead site followed by a restart. We did not trace which gave its 20.9 s.

With no other fault, one run missed the target of 10 s, and its record was not kept. In the second run of that seed the cores were 0 to 14% idle during the restarts. The first also shared them with other work, and came before a draining aggregator handed its models over at once. We did not separate the two causes.

### The two long waits, traced

[`longest_waits.py`](experiments/longest_waits.py) prints every request of a run's slowest phones, beside the faults. These runs had three cores of a loaded 32-core EPYC.

| Seed and options | Cores idle | Longest wait | What it was |
|---|---|---|---|
| 7701, `--upgrade --seconds 0 --models 5`, by mistake with no bytecode | 0% | 8.9 s | Seven requests, most of 1 to 2 s. **The run failed:** a node took over 45 s to start. It had no violation. |
| The same, with bytecode and `--check-ins-per-s 25`. We stopped it after 295 s. | 0 to 1% | 12.3 s | Seven requests, of which three passed the test phones' limit of 2 s |
| **7701, `--models 5`, with no upgrade and no fault** | 0% in one sample | **12.3 s** | The same: seven requests, most of 1.5 to 2.5 s |
| 7705, `--upgrade --seconds 90 --models 4`, beside other work. We stopped it after 7 faults. | 0 to 9% | 10.4 s | A fault had killed every aggregator and emptied a node. Every other wait over 7.9 s began in the same two seconds. |
| 7700, `--upgrade --seconds 0`, one model, on `ad7b4aa2` | 9 to 26% | 4.5 s | It passed, with 1,814 receipts. |

**So the 11 s were not the upgrade's.** Five models whose rounds follow each other at once fill three cores, whatever the rate of check-ins. Every request then takes a second or two, and a test phone that misses its reply on purpose needs six or seven. Most of those waits end in `stale`, and not in a receipt.

The 21 s cannot be traced, since that record was not kept, and a seed's faults depend on timing. That run had a restart of every server, and a dead site followed by a restart, for which the target is 30 s. In the rerun, too, the longest waits were a fault's own. We changed nothing in the servers. Three seeds on the final source were planned, and found no free cores, so five models have not been shown within 10 s on cores with room.

One thing to know for a crowded host: a node whose restart outlasts the wait for a suspension loses its vote, and must then copy the ledger. Its restart then took 30 to 45 s here. Receipts went on meanwhile.

## From the real 0.7.0

A made-up next release cannot show what breaks beside the last real one. So `python -m tests.upgrade_drill FOLDER` has 0.7.0 found the cluster, and then takes every server and key holder forward, back and forward, and finishes. It reuses chaos, whose checker recomputes the steps and the masked means, where a script of its own would only have counted receipts. The runs below were made on the way to 0.8.0, each once, on three cores that other tests shared.

| Options | Receipts | Versions | Other faults | Violations and stalls | Longest wait | Longest time with no receipt |
|---|---|---|---|---|---|---|
| `--masked --seed 1` | 4,304 | 19 | A rescue and a restore, afterwards | 0 | 2.4 s | 3.7 s |
| `--masked --private --seed 2 --seconds 150` | 2,283 | 95 | 20 | 0 | 7.5 s | 8.6 s |
| `--private --models 4 --seed 3 --seconds 150` | 8,029 | 245 | 11 | 0 | **13.4 s** | 9.9 s |
| `--masked --models 2 --seed 4 --seconds 100` | 7,316 | 194 | 16 | 0 | 5.6 s | 5.7 s |

The 13.4 s are over the aim of 10 s. That run also restarted most storage nodes at once, and the wait was not traced. The drill has no partitions or full disks, its phones and commands are this release's, and every server and holder takes its turn by chaos's own restarts, not by `install`. The audit's two upgrade drills, which have 0.7.0's own apps, passed on seed 1.

## Wrong guesses

- We gave the check its own call whenever a read had 126 operations or more, taking that to be rare. A busy aggregator fills its calls to exactly that, so it would have paid a second round trip at peak load. No test or run showed it, and we found it by reading the callers. A test now counts the calls.
- `finish` first went by every member. An aggregator that had just been killed and upgraded was refused, for its own former life. The newest of a name now counts.
- The manual first said that a rescue always keeps the new format. A model testing the pairs showed the exception: the only disk that is left has missed the finish.

## Limits

- With one of three nodes down, no other node can restart without stopping the writes. `install` and the hook refuse, and `--all-at-once` takes the pause.
- On Kubernetes the disruption budget is stricter than the rule: it allows no eviction while any node is down, even one of six.
- No pod, Helm hook or systemd unit has really run. The hook's command ran against a real API server, and `install` among stand-in hosts.

# Closes between sites

## The problem

On [separate machines](where-the-time-goes.md#on-separate-machines), with sites 50 ms apart, 32 models' closes took 14 to 42 s. Over loopback they took 2.7. The aim is 10.
`benchmarks.far`, with 40 ms, showed the same on one machine: 7.1 s as a rule and 13.4 at worst, and over half of that lay between the seal and the last layer.

## The floor

A close needs these in a row: mark it closing, hear that nothing is left to commit, seal, store the layers, record their results, store the manifest, and publish. That is seven calls, or about 1 s where a write takes 150 ms.
A body that is still to be counted adds a claim, a blob and a commit. Then come the bytes, which [no design avoids](closes-in-turn.md#the-floor).

In virtual time every call can be given the same length, and then the time is a count. These are of 24 layers, from the commit that reaches the goal, over three orders of events.

| Calls in a row | Before | After |
|---|---|---|
| One home | 16.6 to 17.3 | **9.5 to 10.3** |
| Two homes | 15.5 to 15.6 | 12.5 to 14.1 |

One home's three over the floor are a second wave of layers, since twelve are stepped at once, and the wait for the next poll. With two homes, each hears of the other only by polling. `tests/simulation/test_far_closes.py` pins both.

## What changed

| Change | Why |
|---|---|
| The writes that close, plan and seal also read the ledger. So does the leader's last beat. | Each was followed by a read, which first waited for the poll that was under way. |
| The seal also reads the counts and the results. A leader that has done the last layers goes by what its own writes read. | Three reads fewer |
| A lone member does not ask whether another has done a layer. | That read held the layer's memory for a round trip. |
| Results that wait for a write share it (`closing/results.py`). | Each call that is under way needs its own connection to etcd, and a new one takes four round trips. Eight closes could have 192 at once. |
| Layers that wait for a lane to storage share a request, up to 16 MB. | A server has three lanes, and a small layer held one for a round trip and a sync. |

`python -m benchmarks.far -- python -m benchmarks.closes_together --models 8 --model tenth --dead-node`, on three cores of a shared Xeon. Each row is one run, and every total was verified.

| More options | | Close: median, longest, s | Core-s a close |
|---|---|---|---|
| `--aggregators 2` | Before | 6.2, 6.6 | 1.3 |
| | All of the above | **3.6, 3.6** | 1.0 |
| `--aggregators 4 --memory-gb 1.75` | All of the above | 6.0, 6.9 | 1.8 |
| | And [visitors lend their memory](lent-memory.md) | **4.4, 4.9** | 1.5 |

The three cores are then the wall: eight closes of 1.0 core-s need 2.7 s of them. The changes of the first pair were not timed one by one.

**We guessed that the count of calls was the cause.** Seven calls are 1 s of the 14 to 42. Queues did more: for lanes, for new connections, for memory, and [for the nodes](closes-in-turn.md#one-line-for-the-cluster).

**A run that got worse.** The whole round of 32 models, with its phones and a kill, was played once before and once after, on the same three cores. Its closes went from 7.1 and 13.4 s to 9.6 and 19.1.
In the second the killed server took about 10 s to serve again, so more models had two members and a replay at their close. Aggregators waited for a core 24% of the time, against 16%. That pair says that three cores cannot judge such a round, and it shows no gain.

**A model reading the change found a race.** Results' keys name no round, so a write that was a round late could read the next round's as its own. Its publish would have failed, but only after storing a manifest. The write now reads the round too.

## Passed over

- **Sealing on the leader's own knowledge, with no beat.** It saves one call, and the reason for a seal would then be in no record.
- **Storing the manifest while the last results are written.** One call again, and wasted whenever another's result was first.
- **One timer for stalls in a server, in place of one for each model.** They already share their wake-ups. Each model's costs 0.00004 of a core, which is 0.02 core-s a round.

## The wall

The bench's largest model has about 180M values at full size, so its version is 2.5 GB. One home sends that to two nodes in 16 s of a 2.4 Gbit/s link. So 10 s needs faster links for such a model, whatever the calls.

# Fewer steps for each phone, commit and second

## The problem

A third of the customer's round moves no bytes: 73 core-s, against a floor that was estimated at 17. The aims were 0.6 of 0.6.0 for that part, and 0.33 for an idle cluster.
**Both were missed. Such a round costs 0.90 to 0.99, a second of it 0.90, and an idle cluster 0.83 to 0.89.** The estimate of the floor had left out most of what is [in the way](#the-wall).

All figures are from four cores of a shared Intel Xeon virtual machine at a load of 20 to 85, with a Python 3.11 that was built without profile guidance. Only runs side by side compare.
*The small round* is `layerfold bench --paced --tls --lean --cdn --model small --phones 1700 --set invite_s=122 --kill none`. It has the customer's rates: 100 check-ins and 12 uploads a second.

## The steps, and their least

For each second in the middle of the small round, in the whole cluster:

| | 0.6.0 | Now | Least |
|---|---|---|---|
| Commits | 1.33 | 1.33 | 1.33: each aggregator's, within the wait that a receipt may take |
| Writes to etcd's log | 3.4 | 3.4 | 2.7, or 1.33 if a claim needed none |
| Searches for a claim, of three linearizable reads each | 0.5 | 0 | 0 |
| Exchanges with etcd | 12.2 | 7.4 | 4 |
| Bytes read from the ledger for an upload, in the simulation | 1,980 | 1,070 | about 300, if only changes were read |
| Signatures checked | 100 | 100 | 100 |
| The two loops' wake-ups, and callbacks | 43, 505 | 34, 459 | about 12, and 50 |
| The five nodes' loops: the same | 11, 74 | 6.5, 27 | |
| etcd's wake-ups when idle | 179 | 179 | 0 for the work |

The searches and exchanges of "now" are from a round at full size, a change later than the rest.

## What each change gained

| Change | By itself |
|---|---|
| [A claim that its commit confirms](provisional-claims.md) | Four exchanges an interval in place of six. A claim's start fell from 1.6 ms to 0.4, and it brings no view, which was 1.0. |
| A bookkeeper finds a retried phone's fate in its fresh read (`finder.fate_in`) | The searches above. Their time was not measured alone. |
| A confirmation's records are parsed and checksummed once | 0.35 ms to 0.19 for each, with 32 models |
| [The nodes' lull](a-nodes-lull.md), and their URLs worked out once | The nodes' loops: 7.7 ms a second to 3.8 |
| A commit follows the hearing of uploads' ends, which is now every 0.25 s and not 0.2 | A receipt waits at most 1.56 s for its commit to start, where it was 1.7 (computed). |
| An upload is first judged after 4 s, not 1, while three quarters of the memory are spare | At full size 17 transfers end for 13 uploads. It was not counted before. |
| A dozing aggregator's chores come every 3 s | 7 wake-ups a second to 4 |
| A server's small models and visitors read with its other polls | [Below](#32-models) |

The small round, once, side by side, with timers on every callback. It is before the change to searches.

| | 0.6.0 | Now |
|---|---|---|
| Core-s, and the round's seconds | 33.4, 196 | 33.9, 213 |
| ms a second: all | 170 | 159 |
| Event loops | 81 | 74 |
| etcd | 43 | 41 |
| Nodes | 29 | 28 |
| Receipt p99, s | 1.34 | 1.38 |

So the whole round cost no less, because it was longer. Its length goes by how many phones vanish, which was 301 and 319, and two other runs of 0.6.0 took 200 to 207 s. An earlier pair had 201 and 220.

The last code, with an aggregator killed and no timers. Three pairs ran side by side, and all verified. The new side has all of that day's other work too.

| | Core-s | The round, s | ms a second | Receipt p99, s | Close, s | A node's peak memory, MB |
|---|---|---|---|---|---|---|
| 0.6.0 | 30.2, 30.0, 30.1 | 201, 196, 196 | 150, 153, 154 | 1.66, 1.68, 1.60 | 1.3, 1.1, 1.1 | 107, 105, 103 |
| Now | 27.3, 29.6, 27.8 | 199, 217, 200 | 137, 137, 139 | 1.39, 1.45, 1.41 | 1.3, 0.7, 1.8 | 113, 119, 110 |

An aggregator's peak memory was the same. We did not find what added to a node's. **Three new rounds of five took over 210 s, and none of 0.6.0's did.** We have not shown that this is chance.

`experiments/idle_cluster.py`, side by side. Core-s in ten minutes, as means of three and of seven spells of 30 s:

| | All | Aggregators | Nodes | etcd |
|---|---|---|---|---|
| 0.6.0 | 23.8, 17.8 | 2.1, 1.6 | 6.7, 4.9 | 15.1, 11.3 |
| Now | 21.3, 14.8 | 1.5, 1.1 | 4.1, 3.1 | 15.7, 10.6 |

The new nodes also watch for silent voters, which 0.6.0's did not.

### 32 models

`layerfold bench --models 32 --phones 60000 --seconds 90 --model small --kill none`, with placement, one run each in turn. Between them are the shared polls, the single parsing and cached sizes of layers.

| | Calls to the ledger a second | Loops, core-s | etcd | Core-ms a phone | Receipt p99, s |
|---|---|---|---|---|---|
| Before | 49 | 77.7 | 17.3 | 15.4 | 1.69 |
| After | 36 | 66.4 | 13.5 | 13.7 | 1.85 |

Of the 36, five ask for seats and about nine are plain reads, mostly of commits that the poll did not foresee. Neither kind shares a call yet.

### A killed aggregator

`experiments/paced_fencing.py`, 200 seeds: it is fenced after 3.06 s on average and 4.51 at worst, where 0.6.0 took 3.02 and 4.37. The means differ by less than their error.
At first it was 3.13. Commits were now exactly 1.5 s apart, so the second one after a death often read a moment too soon, and the next look waited a quarter of a second. That look is now exact.

## The wall

| In the small round | ms a second, of 159 | Why it stays |
|---|---|---|
| etcd with no call | 24 | By `perf`, about two fifths of it is five TLS handshakes a second by etcd's prober, whose interval no flag sets. The rest is Raft's heartbeats, which set the failover. **Alone it is 0.63 of the idle cluster.** |
| Check-ins and requests' heads | 38 | 12 are libsodium's check of a signature: 87 µs warm, where OpenSSL takes 149. The rest is 240 calls of Python, of which no function takes over 6 µs warm. |
| Commits: the ledger, five puts and their threads | about 35 | Their number is set by the wait for a receipt, and by the beats that ride on them. |
| Uploads' own steps | 15 | Flat |
| Handshakes | 11 | One for each upload |

Going on from here takes one of these, and none is a setting:

- **An etcd without the prober**, which is a change to its source, and so a build of our own. [Members without TLS](idle-cluster.md#the-floor) bound the gain at a third of etcd's idle cost.
- **One aggregator for a model's uploads, even for the first model.** That halves the commits, for about a tenth of this cost by arithmetic. It needs servers that know their public addresses, and a kill then cuts every upload.
- **A faster interpreter, or a faster Ed25519.** Python is about two thirds of the loops and of the nodes.

## Tried, or worked out, and not taken

| Option | Result |
|---|---|
| Check-ins in stages: parse them all, check them all, answer them all (`experiments/check_ins_in_stages.patch`) | Aggregators of one round each took a variant. All stages cost 0.79 and 0.91 of the check-ins' time, and putting off only the answers 0.86 and 1.00. That is 2 to 5% of the whole, and the signatures would be checked outside the budget that guards against a rush. |
| Check only the tokens that win a place | It would save most of the 12 ms here, and under half with a fleet that comes when it is told. But the time of an answer would show a name's lot, and only a proven time is held against a greedy phone. |
| Trimming a check-in's Python further | The regular expressions, the JSON and the three hashes together offer about 5 µs of 135, warm. |
| One batch of everything, every 1.5 s | A phone leaves a server that has not asked for its body in 1 s, and a slow upload stands still until its next piece is asked for. |
| Every commit on the grid of batches | With two updates a second to a server, calls rose by 10%, since a commit that begins at an update's own time brought the next one forward. It is now done only from six updates. |
| Every chore waits for the next read | The watch for stalls took its own late wake-ups for stalls. The pinned bytes of a beat showed it. Three chores now ask for that by name. |
| Reading only what has changed, or watches | The calls stay, since they carry the beats. What the bytes cost was the client's parsing, which is now done once for each new record. |
| etcd's database synced every 10 s, or a larger heap | Those are 2.7% and 0.9% of etcd in a round, by `perf`. |
| [Quick receipts from an append log](experiments/cost_prototypes/README.md), and early claims | Both cost more, and the first is unsafe. |

## A test that passes by its seed

`test_with_too_little_storage_even_the_first_round_has_its_receipts_within_5_s` failed when claims became provisional beside slow commits, at 5.5 s. They now need four quick commits in a row, and it passes.
But on 16 seeds 0.6.0 itself is over 5 s in seven, from 3.5 to 7.4. The first swell sets the figure, and the door shuts only when the wait that it foretells is 5.3 s.
With 3 s in that place, the mean of 12 seeds fell from 5.3 to 4.3 s and no fewer phones were counted. That was not taken, since it was not run against real slow storage, and a test of the door pins the 5.3.

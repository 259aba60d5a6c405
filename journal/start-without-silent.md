# Starting without a silent node

## The problem

After a power cut [the start-up rule](start-up-rule.md) waits for every node, so a dark site stops the service until an operator speaks. Any majority of sound disks has every commit.
The wait is only for a disk that was put back from a copy, whose last commits may now be on the silent node alone. A prototype that just stopped waiting elected two leaders in the model.

## The options

The model has three nodes, one of which freezes, with one term and two restarts. One disk is copied at any moment and put back at any later one.
A copy is *dated* if some commit lies between its taking and the last moment at which the other survivor ran, in either order.

| Rule | Disks | States | Result |
|---|---|---|---|
| Only stop waiting | A dated copy | 82,586 | Two leaders |
| Wait if a survivor has less than another saw it hold | A dated copy | 93,395 | Two leaders |
| **That, and a majority must hold all that a silent node was seen to hold** | A dated copy | 80,414 | Safe |
| The same | Sound | 1,822 | Safe, and it starts without the frozen node |
| The same | One is emptied | 2,674 | Safe |
| The same | Any copy | 63,102 | Two leaders |

The second row is the obvious meaning of "remember how far the others came", and it misses the likeliest case. A is down for an hour while B and C work, and B is restored to any moment of that hour.
A's notes are older than the copy, so B passes. But B's copy has notes too, and they show C ahead of A. The third row uses that: a node that fell behind cannot vouch for anyone.
It shrinks the unsafe copies from that hour to the moment at which A dropped out. Its price is a wait with sound disks, when one node has missed work and then another goes dark.

The last row cannot be mended. A and the copy are then just what a power cut at that moment would have left, and the setting exists to start those. So it is off by default.
Only [copies of files](bugs/copied-files-started-without-a-silent-node.md) leave a sign.

## Smaller choices

- **Notes are a look late.** Under load some member is always a few entries behind, and a cut just then would make sound nodes wait. The model notes at once, so on real nodes "the moment" is about three seconds wide.
- **They have their own file,** written in a thread. `node.json` is synced on the event loop, which is too dear for every second. Nothing is noted while the setting is off, and a node without notes vouches for nobody.
- **Silence is not the operator's word.** `declare-lost` also allows a rescue and an empty start. The setting lifts one wait and nothing else.
- Where a survivor knows that a disk has gone back, `status` no longer offers `declare-lost`.

The rows with sound and emptied disks keep no notes, which only lets more starts through. Copies were not checked on five nodes.

## On real processes

`python -m journal.experiments.dark_site_power_cut 3 10` runs three sites with TLS on loopback, a tiny model and 16 phones at once. One site freezes. After 20 s the other two get SIGKILL, and start again.
That leaves the page cache whole, which a real cut would not. Every receipt is then asked for again, and the versions up to the round after the cut are recomputed from their updates.

| Receipts before the cut | In all | Lost | Storage ready, s | A new phone counted, s |
|---|---|---|---|---|
| 155 | 341 | 0 | 22.4 | 27.5 |
| 185 | 329 | 0 | 22.6 | 25.0 |
| 295 | 357 | 0 | 20.9 | 22.5 |

The three runs overlapped each other and a run of tests on three cores, so each counted only 5 to 10 phones a second. Ten of the seconds are the setting's, and each look at the frozen node costs two more.

## A false alarm

The first real test read `1` after it had written `2`. Every member's log had `1, 1, 2, 1, 1`: the client had sent copies of the first write to the frozen node, which proposed them when it thawed.
That write had no guard, so the test was wrong. Its second write now has another key.

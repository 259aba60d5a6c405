# The first tests of 0.8.0

Three models tested 0.7.0 while the first fixes were written, and five more then tried to break those fixes. None had written what it tested. All ran on two or three busy cores, so nothing here is at the peak.

## Before the fixes

| Part | What held | New bugs |
|---|---|---|
| The core | 20,552 receipts of plain, private and masked models, through 112 faults, 5 restores and 12 rescues ([the storm](experiments/stress/record_of_0_7_0/scheme_storm.py)). 3,736 on seven and nine nodes, and 2,718 through `move-ledger`. | 2 |
| The clients | 896 receipts of C and Java phones in masked and private rounds, through 230 faults | 6, of which two let a phone pass its `max_epsilon` |
| The operator's tools | 5,604 receipts, through pools, holders' upgrades and commands that were killed | 3 |

## Against the fixes

| Fixes | What held | Bugs that a fix had caused | Older bugs |
|---|---|---|---|
| Overload and placement | 4,226 receipts under 42 faults, once beside 0.7.0 | 3 | 1 |
| Backups and disks | 982 receipts on nearly full disks. The two releases restored each other's backups. | 2, of which one is still open | 2 |
| Masks and learning | 2,055 masked receipts under 27 faults, and 150 rounds through the upgrade and back | 3 | |
| The ledger's starts, and changes of authority | 7 runs with old or empty disks, and 14 changes of authority under load | 2 | |
| The cut of turned buckets | Rounds that were closed twice gave the same bits | 3, so [it was undone](bugs/one-phone-got-its-maker-cut.md) | |

No record had a receipt that was lost or counted twice.

## What we learnt

Every set of fixes caused a new bug, and their authors' own tests had found none of them. Most had one of two shapes:

- **A value that was bounded in one place was used unbounded in another.** A false norm still held the rates, and a wrong date still passed for ready.
- **A shared function was changed for one caller.** The checks of memory began to ask every server, and so the size of logs did too.

Second readers found that the test of the logs, three tests of learning and the chaos checker had become looser. The checker's change went with its fix, and the tests were made stricter again. One test of recovery and one of phones' accounts stay slightly looser.

## Not tried

Nobody has tried to break the later fixes for a frozen etcd, or those for rolling restarts, tokenizers and suggestions. The phones' saved hints, and the mends to the finds above, were only read or run against their finders' scripts.

## Leads

- A rescue may stop for lack of room when one node is full and another is only starting.
- After an outage of over five minutes, old beats may briefly make a sound server's date look wrong.
- A `models delete` that fails after its own pause may not mention the pause.
- Key holders end no idle connection of an old authority.
- A fetch whose newest index is damaged advises a plain `restore`, which takes an older backup for the newest. `restore --check` ignores a fetch that was cut short.
- A vote may be suspended just after the first step of `move-ledger`.
- A verdict that only a backup from before a rescue has may be lost.
- A cut `init --from` leaves the model with no kit.
- Behind the shipped CDN, one frozen aggregator once made a new version's first turns take 32 s and not 2.
- While certificates had run out beside a dead node, receipts stopped in one run, where 0.7.0's went on.
- The audit's `steering` drill failed once since pushers are cut more steeply. Its check seems to assume that no maker is cut.

# Tests that hold whatever the timing

**The problem.** Two of three runs of CI on another machine failed, each for one test in over 4,000, with nothing wrong in the product. A test that fails once in
a hundred runs passes every check that its author makes. A few dozen of them make a suite that seldom passes.

## A planted bug that ran and did no harm

The second failure was `double_count` under masks: 274 receipts, 5 versions, no stall and no violation. So the plant had run. Either it did no harm, or the checker was blind.

Repeating the test showed nothing: 36 of 36 runs caught it. What worked was to plant dozens of double counts in one run, note each one's cell, and ask what became of each.

| Runs | Planted | Bucket spoiled | Of those, found by the checker |
|---|---|---|---|
| 4 of 90 s | 37 | 37 | 37 |
| 3 of 45 s, at 2.5 times the load | 51 | 51 | 51 |
| 1 of 45 s, with every live sum late | 18 | 12 | 12 |

The checker is not blind. The plant spoiled a sum in memory, and there were three ways for that to do no harm:

1. The close takes the share from the logs, which are right. One late answer or one fence is enough. That is the 6 of 18 above.
2. The bucket is too long anyway, from its own phones' values: 4 of 640 opened buckets were. It is dropped either way, and rightly.
3. The bucket is lopsided, and is never opened. This was seen only of smaller cells than the plant chose.

The failed run's record was not kept, so which of them it met is not known. Its rounds had 55 receipts each, against 33 here, which suggests a pause and so the first.
The first guess, the third way, was the least likely.

| Option | Verdict |
|---|---|
| Plant in every sum | A checker that finds one in ten would pass. |
| Plant again until the checker objects | The same fault. |
| **Plant again until something other than the checker's rules shows the harm** | Chosen. The zombie's plant already did, and the others had not been looked at then. |

`sim/chaos/harm.py` now has a witness for each:

| Bug | How it could run in vain | Witness |
|---|---|---|
| `double_count`, `dropped_update` | The update is never committed, or the share comes from the logs. | A committed share is wrong, and no close took it from storage. |
| `double_count` under masks | The three ways above. | It now strikes in the close, in a bucket that has just been seen to open. The published manifest drops that cell. |
| `double_replay` | The log holds only zeros. | It strikes only a log with other values. |
| `stale_update` | The old ticket only asks for a receipt. | A phone got a receipt of a later round than its own. |
| `skipped_quorum` | No layer has between 1 and Q - 1 phones. | A manifest says that one had, and stepped. |
| `version_going_back` | The older answer overlaps the newer one. | One began after the other ended. |
| `second_plan` | The holders do not vote within 2 s. | They gave shares. |

With live sums made late, the old plants failed 5 of 8 runs, with masks and without. The new ones failed none of 6.

## Looking for the others

Plain repeats are a poor search, since a suite takes over two hours of one core. Each way below makes one kind of race likelier.

| Way | Tests run | What it found |
|---|---|---|
| Pause a random server of each test for 0.05 to 0.8 s, about once a second | 2,150 | Nothing. Five failures were the method's own: a process that is paused when its shell ends gets SIGHUP. |
| Aggregators poll every 0.7 s, not 0.1, on crowded cores | 531 | `two_ledgers_that_differ`, below. |
| Compare each simulation's virtual time between two runs | 741 | 17 did not repeat from their seed. |
| Read for fixed waits and statistical limits | | Four property tests had Hypothesis's default deadline of 200 ms, and five drew new examples each run. One profile now ends both. |
| `make test` on two cores, and so in four workers | 2,553 | The thousandth command, below. |
| Repeat the outside audit on crowded cores | 8 | Nothing. |

**`two_ledgers_that_differ`** read a damaged record until its node was unready. If the node that it had just killed was the leader, the election made the other unready for
0.6 s, and the reading stopped too soon. The case beside it had been mended for exactly that, and this one left. That is the zombie's lesson again: mend the kind.

**The thousandth command.** Tests run `layerfold` in their own process, and each run wrapped the `nodes` and `bench` commands in one more guard. Python unwraps at most 1,000 layers,
so from then on every command failed. Tests poll `status`, so the count depends on timing and on which worker gets which tests: a faster machine gets there sooner. No repeat of one file
could show it. The run lost its tracebacks, and the clue was five failures in a row in one worker. Lost temporary folders and a lack of ports were the wrong guesses.

**Simulations** had four sources of chance that no seed reached: `secrets`, which holds its own reference to `os.urandom`; Ed25519 keys and HPKE's own keys, which OpenSSL draws;
and the order of sets of strings. With the first two seeded and the last fixed, 11 tests still differed. HPKE was the last, so the tests have their own sender, and holders open its
boxes with the real library. None of the 17 was seen to fail. Real servers still draw their own hash seeds, since they must agree whatever the order of their sets.

## Fixed waits

A wait for something to happen fails on a slow machine. A wait in which nothing must happen passes there in vain. Those in the tests of storage and of the operator now have witnesses.

| Test | Was | Now waits until |
|---|---|---|
| A rescue that is cut short | 3 s, then 1 s | All nodes hold the same whole files, and the survivor's own member answers a read. |
| A rescue publishes nothing, and `resume` outwaits a close | 2 s, 1 s | Each aggregator's own beats span that long. |
| An aggregator that has lost the ledger | 12 s | It refuses a request that needs the ledger. |
| A failed scratch disk | 3 s and `idle_s`, of 60 allowed | Nothing. One byte is too slow for memory at once. A trickle was tried first, and stayed in memory past the limit. |
| Half of a TLS file, the pacer, and an operator's old word | A few ticks | The code under test has looked that often. |
| A ledger that is slow everywhere, and slow receipts | Real delays beside real time limits | Their clocks are the test's. |
| Callers without a certificate | 5 s, to beat a limit of 10 | The limit is out of reach. |

One more failed while these were being run: `Path.glob` raises if a node sweeps a folder that it has just listed. The tests now list blobs with `glob.glob`, which does not.
[A closed peer port](bugs/a-test-took-a-joining-node-for-a-ready-one.md) had another cause.

**`piece_too_few`** got its witness later. It destroys a minority again until the disks show that a listed blob has too few pieces.

**A fix can disarm a plant.** Once servers checked their masked sums, they found the doubled cell and made it again, and both tests of that plant failed. It now removes the cell's check too.
Its witness is a published hash of the total that differs from the true one.

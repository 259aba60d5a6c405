# Confirming a write without a barrier

## The problem

An answer of the ledger counts only once [a majority of serving members show it](bugs/a-write-rested-on-an-unaware-voter.md). So with five members every claim, commit and beat is followed by two reads.
Each was linearizable: the member asks the leader, and the leader asks everyone. That costs the five members 3.6 ms and 10 wake-ups, where a read from one member's own state costs 1.7 ms and one (`experiments/etcd_floor.py`).

## The change

A read **at a given revision** is first sent as serializable. A member that has not applied that revision refuses, and is then asked as before, which makes it catch up. On loopback at most 2 reads in 160 came too soon.
Who is asked, how many must agree and what they must show are unchanged. A read of the *newest* state, which is how a refused write and a plain read are confirmed, keeps its barrier.

## Why nothing is weaker

| What a confirmation shows | Without the barrier |
|---|---|
| The member has these records, and no others, at revision R. | What it held at R does not change when it applies later entries. So both reads give the same bytes whenever both answer. |
| The answer is not from the past. | That never came from the barrier. One of the records is this call's own write, with revision R, so R was made during the call. Where nothing was written, R is the newest of a majority's linearizable reads, as before. |
| The write is in that member's log, on its disk. | A member syncs an entry before it applies it. etcd once had a race there, but only in releases that [a node refuses to start](etcd-release.md). A second reading found that in copies of its source: `shouldWaitWALSync` saves first whenever an entry to apply is not yet stable. We did not test it with power cuts. |
| The member serves, and is ours. | Its node says so, as before. |
| The member can reach a leader now. | **This is lost, and nothing used it.** A member could be cut off just after the old read, too. |

`tests/storage/test_confirming.py` runs the real client against a model, in all 1,296 states of the four other members: having the write, behind, either of those and cut off, having missed it, or not serving.
A write counts only if three serving members have it, and always counts if two others are in reach and sound. With one confirmation in place of two, it fails.
The drills of `test_damage.py`, `test_sound_nodes.py`, `test_stale_reads.py` and `test_strangers.py` pass unchanged.

[The next entry](grpc-to-etcd.md#each-lever-alone) has the gain.

## Not taken

| Option | Why not |
|---|---|
| No confirmation of a claim. The commit would compare one key of each claim, and be confirmed itself. | The claim's read is also the poll from which phones are invited, and would need its own confirmation. It would save about 2.4 core-s a round (computed). |
| Confirm only the written key, and not what was read with it | A member that has lost a record gives the right revision and a wrong read. |
| Confirm through the storage nodes, with the next blob | A receipt would wait one more commit. |

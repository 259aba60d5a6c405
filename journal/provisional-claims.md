# A claim that its commit confirms

## The problem

In the middle of a paced round each aggregator makes two calls to the ledger every 1.5 s: a claim, and about 60 ms later the commit. Each carried a beat, read all the live keys, and was [confirmed](confirming-at-once.md) by two more members, who read them all again.
So an interval had six exchanges, two beats and two views, where its news needs one of each. Timed by callback, the claim's half was about a tenth of the event loops.

## The change

A claim that a commit follows at once is *provisional*. It goes to one member, with no beat and no poll, and that member's answer is taken. Beside the claims it writes a *stub*, which is a key that only this batch can write. The commit compares the stub's revision, and is confirmed as ever.

| What the one member can get wrong | Then |
|---|---|
| It grants claims that the others refuse, because its disk lacks a rival's claim. | The others have no stub, so the commit lands on no majority. The update is already in the sums, so the incarnation retires, at its second try. |
| It grants them, and the write is then lost with a majority that was none. | The same. |
| It refuses claims that are free, or that landed. | That only chooses which phones are looked into, and the search is confirmed. |
| Its revision is ahead of the others'. | The commit fails as above. The revision is not remembered, or the aggregator would take the ledger to have gone back, and exit. |

**Our first plan had no stub.** An [earlier entry](confirming-at-once.md#not-taken) had suggested that the commit compare one of the claims. But a member that missed a rival's claim is one revision behind, so it gives the false claim exactly the revision that the true one has elsewhere.
The commit would then land everywhere, and count the phone twice. `tests/simulation/test_provisional_claims.py` has that case.

A stub is the claim of a phone with no maker. So it is swept with the claims, a backup leaves it out, and a restore or a rescue drops it with the open round.

The poll used to ride on the claim. It now rides on the commit, whose moment varies with the storing, and [was expected](cost-of-waking.md#tried-or-worked-out-and-not-taken) to go alone half the time. So it waits a sixth longer once a commit has begun. The count of calls did not change.

## Only in the middle of a paced round

We first made every such claim provisional, and eight tests of the simulation failed. The claim's beat and read do three more jobs:

- The beat names the phones that the server holds, so that a close waits for them if it dies. Once it has told of any invitation, a close waits anyway. So that is now a condition.
- The beats bring the count of invitations up to date before the commit that makes a round due.
- The read shows a hasty phone that the server has not lost the ledger.

Near a round's end, and in a round that is not paced, claims are therefore as they were. There they also serve the check-ins that wait for a read.
So they are unless the last four commits each took at most 0.5 s, since a slow commit's poll comes too late to stand in.

## What it gains

For each upload, in `tests/simulation/test_ledger_cost.py`:

| | 2 aggregators: bytes written, read | 6 aggregators |
|---|---|---|
| Before | 1,255, 1,885 | 1,960, 7,460 |
| Now | 1,110, 1,070 | 1,720, 4,520 |

With five members an interval has four exchanges in place of six.

## Not built

| Option | Why not |
|---|---|
| The claims in the commit's own transaction | It would save the one exchange that is left. But an update must be folded before its sums are stored, and one phone in a hundred is sent to two servers. About one commit in ten would have to take an update out of its sums and its log again. |
| Claims that are not read back | A study measured 3% of the loop and 4 to 10% of etcd for it, when three members read them. One member reads them now, and a refused batch needs them. |

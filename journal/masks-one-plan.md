# One plan for each round, whatever happens to holders' disks

[Masked rounds](masks.md) are private only if no phone's layer is ever in two opened sums: the difference of two sums that
differ by one phone is that phone's update. So holders vote for one plan of buckets, and release shares only for a plan that
has passed. The operator carries every message, and may lie. None of this has had an outside review.

## The problem

The prototype let any 7 of 9 votes pass a plan, since two such sets share 5 holders and at most 4 collude. It counted a holder
with an old or empty disk among those four. So with four colluders, **one** restored backup opened a second set. And it had to let
such a holder vote, or four wiped holders would stop a round for good.

It had a second way to forget, which needed no fault. Holders deleted a day's votes with that day's key, each by its own clock. An operator
could wait until plan A's honest voters had deleted theirs, while two others still had the key.

## What no protocol can do

Plan A passes with seven votes. Then each of those seven either lies or loses its disk. To the two others, this is exactly a round in which nothing
was voted for and some disks were lost, and that round has to finish. So "never" can mean at most this: **never while one honest voter remembers**.

A second limit is about waiting. A holder cannot tell an old disk from its own: the likeliest old disk is a snapshot after a clean stop. Suppose
that a round must go on with two holders down and a third just restarted. Let the two be A's other honest voters, merely cut off, and let the third's disk be old. Four
colluders then get B passed. So a rule either waits in that case, or falls to one old disk.

## Options

*Forgetful* is the fewest honest holders whose disks must fail for a second set to open, beside four colluders. The first three figures are the model's.

| A plan passes with | Forgetful | It waits when | Verdict |
|---|---|---|---|
| Any 7 votes | 1 | 3 are down | The prototype's |
| 7 unbroken votes, or any 8 | 2 | Also when 2 are down and 1 has restarted | |
| **7 unbroken votes, or all 9** | **3**, the most possible | Also when 1 is down and 2 have restarted | Chosen |
| A restarted holder first asks the others what they voted for | At best 3 | Less often, after a rolling restart | Its own old vote may still be on its way, so votes would need vectors of everyone's restarts. Reasoned, not built. |
| Keys only in memory | | | A power cut at five holders loses acknowledged updates. And it still votes. |
| A counter in a TPM | | | It ties holders to hardware, and an empty disk still has to vote. |

## The rule

A holder draws a random *life* at each start, keeps it only in memory, and signs it in its offer. The terms hold the offers, and phones sign the terms.
A vote is *unbroken* if the terms name the holder's present life. Such a holder has seen every request about these terms, and has its answers in memory,
so nothing about its disk matters. Any other vote counts only if every seat votes. That is how a holder catches up here: everyone who might remember is asked.

For n holders, t = ⌊n/2⌋ + 1 shares open a bucket, c = t - 1 may collude, and V = ⌊(n + c)/2⌋ + 1 unbroken votes pass a plan.

**Claim.** With at most c colluders, two plans pass only if every honest voter of one of them has since lost that vote from its disk.

- Both have V unbroken votes. They share 2V - n > c voters, so an honest one voted for both within one life, which its memory forbids.
- One has all n. Then every honest voter of the other voted for both, and forgot in between. Those are at least V - c.

| Colluders among nine | 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Old disks that it takes, all within one round's history | 7 | 6 | 5 | 4 | 3 |
| Empty disks that it takes | never | never | never | 4 | 3 |

The second row is better because a holder records a plan before it releases for it, even without a vote, and an empty disk has no key.

The price is in waiting only. With one holder down, two restarts within one round hold that round until it is back. If it never comes back, the other makers pin a
new key for its seat, and an empty machine votes. Settings are reloaded without a restart for this reason.

## What follows from it

- **Votes are never deleted.** They take about 80 bytes a round and model.
- **Box keys go by count.** A holder keeps its last 14 and makes one a day, and at most one an hour of its own running. Were they to go by date, a clock's jump would lose the open round.
- **A vote checks nothing but that it is the first.** Each holder judges the buckets as it releases, and a bucket needs one honest holder's share. So a vote takes one
  `fsync` for all layers, and a holder that has just restarted can vote at once.
- **A clone or a replacement** counts as forgetful, as its life is not in the terms. A snapshot of a running machine's memory counts as a colluder.

## How it was checked

`tests/holder/test_one_plan.py` walks every history of one holder through the real `Voter`: requests, restarts, and any earlier disk put in, also under the running
process. Holders affect each other only through the two moments at which the plans pass, so their histories combine freely. It finds exactly V - c for every n up to 9.
`test_faults.py` does it with nine processes, and signs the colluders' votes itself. `test_server.py` reads the order of `fsync` and the answer from `strace`.

`experiments/holder_storm.py` closed 30 rounds, each with four holders failing at random moments: 30 kills, 32 freezes, 24 empty disks and 34 old ones. Every phone landed. A second plan then got 35 honest votes in all, and no answer to a release.

## What I got wrong

- **The model found a hole in the second row.** Restart a holder, and then empty its file in place. It has its key in memory, and neither memory nor disk has its vote. I had checked only
  that the file's inode was the same. A holder now ends if anything else changes the file.
- **A plan named phones, and not envelopes**, as in the prototype. A phone that masks twice has two keys. Shown one each, two honest holders give four colluders the difference of its
  two updates. A plan now has each envelope's hash, and names as well, so that a holder can see a phone twice in envelopes that it was never shown.
- **My first hash of a plan joined names with spaces.** The operator writes the names. One made-up name could hold the text of a whole bucket, so that two lists with overlapping buckets
  had one hash. It is now a hash of MessagePack.

# Tickets that a backup cannot forge

## The problem

The guarantee lets an observer read the ledger and backups, and both hold the ticket key. "Zeros and no scores" has one known digest. So the observer could make any phone's ticket and ask about that
digest: a trial got 200 for a phone with no text and 409 for one with some. That tells the guarantee's two runs apart for certain.

## Options

| Way | Why not, or why |
|---|---|
| Tag every ticket with the seal key | Backups do not hold that key, and it is replaced after a leak. Retries of plain updates would lose their receipts. |
| Tag only private tickets with it | The forger leaves out the layers, and the ticket looks plain. The round must decide, not the ticket. |
| Mix a secret of the ticket into the blinded digest | It closes the look-up only. `Upload-Offset` of a cut upload answers the same question, and so does the count of conflicts after the forger has uploaded zeros in the phone's name. |
| A proof in the ticket, checked before anything else | Chosen. No path that knows a digest is reached without it. |

Whether a past round was private is read from the newest manifest's list of unprotected rounds, so the check costs one keyed hash and no read.

A ticket of 0.2.0 has no proof. Releases 0.3.0 and 0.4.0 took such tickets for the rounds before their upgrade, which [left those rounds open](bugs/tickets-of-0-2-0-have-no-proof.md). They now get `no_longer_known`.

# A phone can claim precedence at a full door (open)

**Found by.** A reading of admission.

**How it shows.** A phone that sends `Upload-Offset: 0` passes others at a full door, though it was never cut off.

**Why it has no fix.** Take two phones with tickets of the same age. One was let in by a server that then died, and the other only says so. The dead server stored nothing, since no write comes before a body is whole. So the next server has the same request and the same state in both cases, and must answer alike. The protocol promises the first precedence on any server, with that header alone.

**Why a new field does not help.** A signed note in `100 Continue` would tell them apart, but released clients would not return it, so it could not be required. A ticket could say that its phone knows of notes, and a liar would then pose as an older phone.
Ranking notes above bare claims would leave a bare claim above every honest first upload, which is the fault. Writing each admission to the ledger would put a transaction before every body, just when commits are behind.

**The bound.** The link's door admits such uploads up to 1.5 times its limit, and that of commits four bursts early. A liar still needs a ticket, and is counted once.

**Test.** An expected failure in `tests/known_issues/test_servers.py`.

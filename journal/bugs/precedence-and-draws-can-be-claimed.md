# A phone can claim precedence, or ask every aggregator (open)

**Found by.** Readings of admission.

**How it shows.** A phone that sends `Upload-Offset: 0` passes others at a full door, though it was never cut off. One that asks each aggregator once in every wait is in more draws.

**Why the first has no fix.** Take two phones with tickets of the same age. One was let in by a server that then died, and the other only says so. The dead server stored nothing, since no write comes before a body is whole. So the next server has the same request and the same state in both cases, and must answer alike. The protocol promises the first precedence on any server, with that header alone.
A signed note in `100 Continue` would tell them apart, but released clients would not return it and would lose what they were promised. The gain is bounded: the link's door admits such uploads up to 1.5 times its limit, and that of commits four bursts early.

**Why the second stays.** The promise itself excepts it. A server that has not heard of a phone cannot tell one that has just asked elsewhere from one that is late, and a late phone must lose nothing. So every answer would have to be told to every aggregator.
It could be held against a name only once its token was checked, or a stranger could bar any phone. That is a signature for each of 33,000 check-ins a second, and a stream of them between all aggregators. Sending each phone to one aggregator would end "any one serves any phone".
The lot is the same on all of them, so asking several at once gains little. The gain is in asking a different one in each round.

**Tests.** Two expected failures in `tests/known_issues/test_servers.py`.

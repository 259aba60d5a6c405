# When a silent node's vote goes

## The problem

[Suspending a vote](suspended-votes.md) has a price. C is only cut off, and loses its vote. A then falls silent too, and C comes back. Without suspension B and C go on, and with it they wait for A. In a simulation of weekly cuts, the first build waited up to nine times longer than no suspension did.

## No rule of safety can end that

At any moment of C's silence, take two abilities:

1. A and B can start without C, after B has restarted.
2. B and C can take a write without A.

With both, let B and C take a write. C falls silent again, B's disk is put back, and A returns. A and B cannot tell this from a plain restart, so they start, and one old disk has lost a write. The argument uses nothing of etcd or of our rule. It needs only that a disk can go back unseen, and that no promise rests on a clock.

| We looked at | Why it fails |
|---|---|
| A token in one voter's memory | It halves the price and gives up the power cut. The model also broke it. |
| A notes that it has lost B, and promises not to start without C | A may have lost power before it could. B would have to trust a clock. |
| B notes on a second disk that it went on with C | That disk is a fourth voter with a protocol of its own. Aggregators keep nothing durable. |
| A hands its vote to B when it is told to stop | It helps only where A stops in good order, and then A is soon back. |

So all that can be chosen is the moment at which the cluster trades the second ability for the first. **Any moment is safe,** since the model lets the leader remove a member at every step. The second ability is worth something only if C has run on. The first is needed only when another node stops.

## The moments that we compared

`python -m journal.experiments.when_to_suspend 400` plays three schedules of 400 years under each policy. It simulates the rules and runs no node, and **the rates are our guesses.** The mixes are [those of the first comparison](suspended-votes.md#the-price-and-whether-the-survivor-can-go-on), with one more: 20 cuts of half an hour a year at each site. We chose the policy on other seeds and without that mix.

The table has all the minutes a year without receipts. *Unavoidable* is the part in which two sites are out of reach at once. "A stop" means that the vote also goes when another node is told to stop. "Learns" waits six hours in place of 40 s, once six cuts of ten minutes have ended within 30 days.

| Faults | Operator | Unavoidable | never | 40 s | at a stop | 1 h, or a stop | 6 h, or a stop | learns | **learns, or a stop** |
|---|---|---|---|---|---|---|---|---|---|
| usual | never | 13.3 | 72.9 | 15.8 | 21.5 | 17.8 | 19.9 | 15.8 | 15.8 |
| usual | in an hour | 13.3 | 20.2 | 14.1 | 14.4 | 13.9 | 14.2 | 14.1 | 14.1 |
| long deaths | never | 284.7 | 6859.4 | 611.6 | 885.5 | 617.0 | 616.9 | 611.6 | 611.6 |
| long deaths | in an hour | 284.7 | 349.2 | 287.1 | 288.9 | 287.0 | 287.0 | 287.1 | 287.1 |
| many long cuts | never | 186.4 | 350.5 | 356.4 | 214.8 | 290.1 | 220.5 | 319.3 | 225.0 |
| many long cuts | in an hour | 186.4 | 228.6 | 251.4 | 194.3 | 222.3 | 196.7 | 227.1 | 198.2 |
| the same, no restarts | never | 200.0 | 234.1 | 379.7 | 234.1 | 303.5 | 233.9 | 234.9 | 234.9 |
| the same, no restarts | in an hour | 200.0 | 207.4 | 267.0 | 207.4 | 236.3 | 209.9 | 210.7 | 210.7 |
| many power cuts | never | 201.6 | 287.8 | 204.3 | 236.4 | 208.6 | 222.4 | 204.3 | 204.3 |
| many power cuts | in an hour | 201.6 | 212.4 | 202.5 | 206.5 | 203.0 | 205.3 | 202.5 | 202.5 |
| monthly cuts | never | 26.3 | 97.3 | 37.9 | 36.2 | 35.9 | 34.4 | 50.0 | 38.9 |
| monthly cuts | in an hour | 26.3 | 38.8 | 31.6 | 28.2 | 28.9 | 27.9 | 32.8 | 30.6 |

We built the last column. It equals the plain rule where cuts are rare. Where they are weekly it waits 36% less than no suspension, and if nothing ever restarts there, up to 2% more. The plain rule waited 62% more in that mix. The "nine times" had left out the unavoidable minutes.

Neither half does it alone. Learning without the stop leaves routine restarts waiting, and is worse than the plain rule with monthly cuts. The stop alone does nothing for a crash or a power cut. Six hours for everyone is nearly as good on average, but leaves a power cut in a death's first hours to an operator.

**What is given up:** a cluster with six long cuts in a month waits as before if a site goes dark and, within six hours, another node crashes. A host that refuses connections has surely not run on, so its vote goes after the usual time even then. The simulation leaves that gain out, and takes every restart for one in good order.

## The stop

A node that gets SIGTERM tells the others. If it is the last of a majority, they suspend a silent voter after 4 s, and it stays until every voter has noted that, for 25 s at most.

- A full stop for an upgrade must not suspend each node in turn. So nobody is hurried if a second node has also said that it stops.
- Our first build gave up the wait if the ledger had no leader. Its test failed whenever the dead node had led, since the stop came during the election.

## The usual time

It was 30 s. Beside a host that drops packets every look takes 2 s, and by the time limits a site of two could then need 60 s from its death until the last note. With 20 s that is 50 s.

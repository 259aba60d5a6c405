# Placing each model on a few aggregators

## The problem

[Every model ran on every aggregator](several-models.md). Each pair of a model and a server polls, beats, claims and commits, so the cost followed models × servers and not the phones.
With 32 models, [a commit carried six updates](where-the-time-goes.md), the event loops took half of all core-seconds, and one killed aggregator set off 32 fences and replays. A study with 24 aggregators had a p99 of 8 s and a close of 39 s.

The aim was 200,000 phones over 32 models with a site dark and an aggregator killed: 99% of receipts in 3 s, none over 30 s, and every close in 10 s. They should cost 1.2 times what one model's do.

Three things could not change. Claims and fences stay the only guard of exactly-once. Apps of 0.6.0 and a plain balancer send any request to any server. And a body that reached *any* aggregator before a close is counted.

## The design

### What a server does with a model that lives elsewhere

| Option | Verdict |
|---|---|
| It has nothing of the model, and proxies every request | The table of models, the metrics, the privacy account across models and the memory checks all look at every model. Each would need a second, remote form. |
| It joins when a request comes, and leaves when none does | No proxy at all. But one old app in a hundred brings back every pair, and behind a balancer nothing is gained. It remains as the last resort. |
| **It visits: the same aggregator, with no incarnation** | Chosen. It reads the ledger for a request, and once in 24 s. Downloads, releases and operators' commands then work unchanged. Only check-ins and uploads need a member, and only those are passed on. |

A visitor still reserves the model's memory. So any server can take any model, and no failure can leave a model without room. The price is that placement does not let a cluster hold more models than one server can.

### Passing requests on

| Request | Chosen | Passed over |
|---|---|---|
| A check-in | One kept connection to each server, on the event loop. The asks of one turn share a write. | The calls that fetch sums. Each holds a thread at both ends, and an invitation waits up to 1.5 s for its read. |
| | | Letting visitors invite. They would have to beat, which is most of what a member costs. |
| An upload | A tunnel of its own, through which the body streams | Taking the whole body first. The visitor would need its own refusals, resumption and load signals. |
| | | A redirect. Apps of 0.6.0 follow none for an upload. |

Both use the port for peers, so an upgrade opens no new port. A tunnel costs a second handshake, and the body crosses the network twice. So an invitation names the home, and new apps go straight there.

**A wrong guess: that the servers could learn their own addresses** from phones' `Host` headers, and need no setting. One hostile phone could then send everybody's updates to its own host. For the same reason the seal key vouches for each address, since storage nodes can write the ledger.

**The promise about arrived bodies was the hard part.** A visitor has no beat in which to say that it holds one. So at a close each member asks every other server to hand over what has reached it, and waits for the answers. We first tried to spare closes the wait for a visitor that does not answer, and [that was a bug](bugs/a-close-did-not-wait-for-a-lost-visitor.md).

### The table

[We had planned](ledger-format-7.md) a record for each server, so that the first model would stop standing for the cluster. We kept the first model on every server instead. Its members already are a list of live servers, with fences, and its polls bring the table along at no cost.
If the first model cannot be read, the table goes stale and visitors stand in, which is how 0.6.0 ran. Loads need no record either: the leader has each model's settings and its check-ins a second.

No server knows what it can carry, so the planner only evens the load out. A model is split until no home has over 0.6 of a fair share. It keeps its number of homes between 0.4 and 0.9, and a change of load must last 10 s. The pairs then grow with models plus servers.

A masked round stores sums for each maker on each server. So its makers lie side by side on a line, and the homes take equal stretches of it. Hashing the maker was simpler, but nine uneven makers on four servers would leave one with half the load.

## What each step gained

`layerfold bench --models 32 --timeline --processes 9`: four aggregators, three storage nodes, TLS, small updates in waves, and an aggregator killed halfway. Two runs shared a virtual EPYC of 32 cores, 16 each. Every round verified. **Each row is one run,** and other work on the servers' cost landed between some rows.

| | Phones | Core-s | Commits | Receipt p99, longest, s | Worst close, s |
|---|---|---|---|---|---|
| *200 s at the full rate* | | | | | |
| One model | 66,784 | 378 | 433 | 2.2, 4.8 | 1.5 |
| Placed, and the standby is a member | 66,667 wanted | 689 | 4,079 | 2.8, 8.1 | 6.2 |
| Placed, and the standby visits | the same | 646 | 3,783 | 2.3, 9.5 | 9.9 |
| *The full 600 s* | | | | | |
| One model | 200,000 wanted | 1,220 | 1,188 | 2.7, 7.8 | 3.2 |
| Not placed | 200,202 | 2,446 | 31,463 | **24, 55** | 11.4 |
| Placed, with [a line that could jam](bugs/a-line-between-servers-filled-both-ways.md) | **166,600** | 3,578 | 10,999 | **91, 211** | 11.5 |
| That mended, and models move at once when a server dies | **191,972** | 2,387 | 11,276 | **16, 44** | 7.5 |

A first set of four runs, on eight cores each, was void: the simulated phones had no cores left.

**The standby.** As a member it notices a death at once, but it doubles the pairs. As a visitor it joins when a request finds no home, and it fences at once a server that the first model has already fenced. That cost 6% less, and phones that were open at the kill had their receipts after 5.0 s against 7.6.
The member's run had the machine to itself, so this flatters it. The visitor's worst close was longer, before closes took turns. The member's design is commit `ca18ecc6`, and [the way back to it](experiments/standby-as-a-member.patch) is kept.

**Moving at once was a wrong guess.** The killed server was back in seconds, but its models had gone. Phones train for most of a minute, so all those that it had invited still came to it, and it passed 14,000 bodies on.
The other three were then full. Their receipts slowed, admission cut the invitations, phones that were turned away came back sooner, and the cluster never regained its pace. A server that has gone now keeps its models for 30 s, while their standbys serve. Standbys are spread by load, and no longer by count.

In the middle of a round, with no fault, the placed models cost 1.21 times one model's core-seconds over the same 41 s. The rest of the gap is in the closes and the kill.

## Where it stands

One run each, on the same EPYC with all 32 cores, at commit `d64c7ebd`. Both have the aim's rate, but not its length. Updates are a hundredth of full size, and nothing is downloaded.

| `layerfold bench --models 32` with | Phones counted | Core-s | Receipts: typical, p99, longest, s | Worst close, s |
|---|---|---|---|---|
| `--dark --seconds 300 --processes 12` | 100,081 of 100,000 | 784 | 0.98, 1.8, 10.7 | 2.7 |
| `--masked --seconds 150`, on four aggregators | **39,280 of 50,000** | | p99 **41.5**, longest **62.5** | **13.8** |

So plain rounds meet the waits on one machine. Masked ones do not: four aggregators refused 280,000 requests as `overloaded`. [Across sites](where-the-time-goes.md#on-separate-machines) plain rounds miss them too, and by far.
The cost is not yet 1.2 times one model's. It was 1.71 times over a whole round of 200 s, and the full 600 s was not run again after the last fix.

**How many aggregators?** Four carried 333 phones a second, with the busiest loop 40% full. Three carried it too while a fourth restarted, and fell behind for good once they also had to take bodies that it passed on.
So `status` warns when the loss of a site would leave an aggregator with over 110 phones a second. That figure is from loopback, and is too high for distant sites.

## What was not built

**Home shards** give each server one claim for a shard of phones, in place of one for each phone. In the study, at a million phones, they cut a restart from 68 s to 12, the keys from 968,009 to 3,189, and etcd's cores from 1.3 to 0.3.
But a slow owner holds its phones, and a second attempt cannot help. Nobody needs a million phones a round. [The prototype](experiments/home-shards.patch) applies to 0.6.0, and also has a fixed table of placement.

**Joint calls and the shared rhythm stay.** The study expected placement to make them needless. But a server is still home to about eight models, and visitors' reads share those calls too. We did not measure the servers without them.

**A home that cannot serve one model,** for want of memory say, stays in the table. Its standby then serves for good, with no standby of its own.

## Checks

- 120 simulated storms on new seeds moved the model every few seconds, with servers that disagreed about the table: 4,048 receipts and no violation. The storm catches a server that takes its commits with it.
- `layerfold chaos --models 7` writes random tables under load, and catches a visitor that answers from memory. Seed 91003 passed. Seed 91010 had no violation, but missed its pace on three cores that were 0% idle: twelve rounds took over 45 s. On eight cores and later code it passed, with 17,858 receipts.
